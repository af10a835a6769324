// Keeps an open page true. It fetches the page again and swaps in the parts that
// are marked data-live, which leaves the look-up box alone. When that fails, or
// the page does not follow, it says how old the page is.

const { made = "", form } = document.body.dataset;

/** When the page on show was fetched. This clock also runs while a device sleeps. */
let fetched = firstSeen();
let tried = fetched;
let fetching = false;

/** @returns {number} the seconds between fetches, or 0 for none */
const interval = () => Number(document.body.dataset.follow);

/**
 * Back shows the browser's own copy of a posted answer, which is as old as when it
 * was first seen. history.state will not do: setting it makes Chromium forget the post.
 */
function firstSeen() {
  try {
    return form ? Number((sessionStorage[made] ??= performance.timeOrigin)) : performance.timeOrigin;
  } catch {
    return Number(made); // storage is blocked, so go by the server's clock
  }
}

/**
 * @param {string} id
 * @param {string} text
 */
function say(id, text) {
  const element = document.getElementById(id);
  if (element && element.textContent !== text) element.textContent = text;
}

/** @param {number} seconds */
function inWords(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/**
 * Replaces a part of the page, and keeps the focus on the same link.
 * @param {Element} part
 * @param {Element} next
 */
function swap(part, next) {
  const focused = part.contains(document.activeElement) && document.activeElement?.getAttribute("href");
  part.replaceWith(next);
  [...next.querySelectorAll("a")].find((link) => link.getAttribute("href") === focused)?.focus({ preventScroll: true });
}

/** Puts text that was not understood back in the box. It may be a secret, so the server never returns it. */
function keepTypos() {
  const box = /** @type {HTMLInputElement | null} */ (document.querySelector("input[name=q]"));
  if (!box) return;
  box.form?.addEventListener("submit", () => box.value.length < 300 && sessionStorage.setItem("typed", box.value));
  if (location.search === "?mistake=not-understood") box.value = sessionStorage.getItem("typed") ?? "";
  sessionStorage.removeItem("typed");
}

async function refetch() {
  tried = Date.now();
  const call = new AbortController();
  setTimeout(() => call.abort(), 10_000);
  const response = await fetch(location.href, { signal: call.signal, method: form ? "POST" : "GET", body: form });
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html");
  if (!fresh.getElementById("as-of")) return; // a proxy's error page, or "busy"
  for (const part of document.querySelectorAll("[data-live]")) {
    const next = fresh.getElementById(part.id);
    if (next && part.innerHTML !== next.innerHTML) swap(part, next); // or else the selection stays
  }
  document.title = fresh.title;
  document.body.dataset.follow = fresh.body.dataset.follow;
  fetched = Date.now();
}

function show() {
  const age = Math.max(Date.now() - fetched, 0) / 1000;
  const stale = interval() > 0 && age > 2 * interval() + 3;
  say("age", `, ${inWords(age)} ago`);
  say("stale", stale ? "This page is out of date: its server has not answered since the time above." : "");
  document.getElementById("stale")?.toggleAttribute("hidden", !stale);
  document.body.classList.toggle("stale", stale);

  const left = Math.ceil(Number(document.getElementById("countdown")?.dataset.left) - age);
  say("countdown", left >= 0 ? `, in ${Math.floor(left / 60)}:${String(left % 60).padStart(2, "0")}` : "");
}

async function tick() {
  show();
  if (fetching || document.hidden || interval() === 0 || Math.abs(Date.now() - tried) < interval() * 1000) return;
  fetching = true;
  await refetch().catch(() => {}); // The age tells of it.
  fetching = false;
  show();
}

document.addEventListener("visibilitychange", tick);
setInterval(tick, 500);
show();
keepTypos(); // last, since storage may be blocked
