#!/usr/bin/env bash
# Has real certbot, lego, dehydrated and Caddy each order one name, during a run of `lantern-lab node --guests`.
#   scenarios/guests.sh DOOR PORT DIR
# DOOR is an operator's URL. Caddy takes plain HTTP only from a private IP address, so name it by that.
# PORT is the run's --port. DIR gets each client's log and certificate.
# It prints a line for each client when that ends, and fails if any has no certificate.
set -uo pipefail
directory=$1/acme/directory first=$(($2 + 2300))
mkdir -p "$3" && cd "$3" || exit

run_certbot() {
	certbot certonly --server "$directory" --non-interactive --agree-tos --register-unsafely-without-email \
		--config-dir certbot --work-dir certbot --logs-dir certbot --standalone --http-01-port "$port" -d "$name" -d "www.$name" &&
		cp "certbot/live/$name/fullchain.pem" certbot.pem
}

run_lego() {
	lego --server "$directory" --accept-tos --email "owner@$name" --path lego \
		--http --http.port ":$port" --domains "$name" --domains "www.$name" run &&
		cp "lego/certificates/$name.crt" lego.pem
}

run_dehydrated() {
	mkdir -p dehydrated/www/.well-known/acme-challenge
	printf 'CA=%s\nBASEDIR=%s\nWELLKNOWN=%s\n' "$directory" "$PWD/dehydrated" "$PWD/dehydrated/www/.well-known/acme-challenge" >dehydrated/config
	python3 -m http.server --directory dehydrated/www "$port" &
	dehydrated --config dehydrated/config --cron --accept-terms --domain "$name www.$name" && cp "dehydrated/certs/$name/fullchain.pem" dehydrated.pem
	kill $!
}

run_caddy() {
	cat >Caddyfile <<-END
		{
			admin off
			http_port $port
			https_port $((port + 1))
			storage file_system $PWD/caddy
			ocsp_stapling off
			skip_install_trust
		}
		$name {
			tls {
				issuer acme {
					dir $directory
					test_dir $directory
					disable_tlsalpn_challenge
				}
			}
		}
	END
	XDG_CONFIG_HOME=$PWD/caddy XDG_DATA_HOME=$PWD/caddy caddy run --config Caddyfile --adapter caddyfile &
	until cp caddy/certificates/*/"$name/$name.crt" caddy.pem 2>/dev/null || ! kill -0 $!; do sleep 1; done
	kill $!
}

number=0
for client in certbot lego dehydrated caddy; do
	(
		name=$client.$number.guest.test port=$((first + number))
		"run_$client" >"$client.log" 2>&1
		if [[ -s $client.pem ]]; then result=has; else result="has NO"; fi
		echo "$client $result certificate after $SECONDS s"
	) &
	number=$((number + 1))
done
wait
[[ -s certbot.pem && -s lego.pem && -s dehydrated.pem && -s caddy.pem ]]
