# The status page misled around a close, and in an outage

**Found** in Chromium, on a lab with a period of 5 s. The tests are in `internal/log/statuspage/outage_test.go`, and each failed first.

| Seen | Cause | Fix |
|---|---|---|
| A mirror said "Valid" of a certificate that an operator called revoked | Reports of health were kept for 2 s, and ones from before the publication vouched that there was none | While a batch is due, a look-up uses only reports asked for after it arrived. One operator that has the batch is enough for "behind" |
| Three operators that were dead for ten batches showed "signed 100%", and two that stayed up were red | Any signature counted. Those who return sign overdue batches first, and the others can be outrun | An overdue batch counts only against those whom the server saw absent |
| An operator that signed 3 s late was green like the others | The same | Such a signature is marked late |
| "Nothing is lost", of a request with no receipt | The page cannot know whether there is one | It says that such a request may be forgotten |
| Links led to dead operators | With three dead the rest are "cut off", so none was "up", and then all were listed | Links go to those that answered |
| "Open the port" of an open port, "make NAME resolve" of the wrong name, "put up the response" for a 401 | Advice went by the kind of problem | It goes by the reason too, and names the host of a redirect |
| The countdown ran during a stop | | The stop's age takes its place |
| "Check the ID" came first for a refused request | A refusal is not kept | The page says where its reason is |

**Who held a batch up.** The first idea was to read it from the signatures' times. They cannot tell: nobody signs before agreement, so all seven are late together.
Validators do not tell either, since an outage's batches are mostly empty. So the server asks once for each overdue batch, and keeps the answer in memory. After a restart it blames nobody.

**Fresh reports.** Refusing reports from before the close was not enough: one from just after it is as stale a moment later. The cost is up to 20 rounds of seven calls a second, while a batch is due.
A lying operator can make the page say "behind" for that long, which fails closed.

**A negated key.** A mirror's page already checks it wherever it has the key: for a pasted certificate, and for a request. A test now holds that. An entry or a name gives only a hash, so that needs a list with both hashes. Until then an entry's page says what it could not check.
