// Polls the status, and keeps the document in step with what `view` makes of it.

const POLL_MS = 1000;
const HIDDEN_POLL_MS = 10000;
const PATIENCE_MS = 5000;
const byId = (id) => document.getElementById(id);
const choices = { filter: "", opened: new Map() };
let latest = null;
let heardAt = null;
let isFromLoader = false;

// Nodes are changed in place, so that focus, selections and tooltips outlive a refresh. Text only
// ever becomes a text node or an attribute's value, so no name can become markup.
function patch(parent, children) {
  children.forEach((child, index) => {
    const isText = typeof child === "string";
    let node = parent.childNodes[index];
    if (node?.nodeName.toLowerCase() !== (isText ? "#text" : child.tag)) {
      const fresh = isText ? document.createTextNode("") : document.createElement(child.tag);
      if (node) node.replaceWith(fresh);
      else parent.append(fresh);
      node = fresh;
    }
    if (isText) {
      if (node.data !== child) node.data = child;
      return;
    }
    const before = node.properties ?? {};
    for (const name of Object.keys({ ...before, ...child.properties })) {
      const value = child.properties[name];
      if (value === before[name]) continue;
      if (name.startsWith("--")) node.style.setProperty(name, value ?? "");
      else if (value === undefined) node.removeAttribute(name);
      else node.setAttribute(name, value);
    }
    node.properties = child.properties;
    patch(node, child.children);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function draw() {
  patch(byId("cluster"), latest ? view(latest, choices) : []);
  byId("filter").hidden = !latest;
  byId("whose").textContent = latest
    ? `${latest.loader} · term ${latest.term} · ${latest.version}`
    : "";
  const problems = latest?.problems.length;
  const state = byId("stale").hidden ? problems && plural(problems, "problem") : "Out of contact";
  document.title = state ? `${state} · ringserve` : "ringserve";
}

function warn(why) {
  const shown = heardAt ? ` This is the cluster as it was at ${heardAt.toLocaleTimeString()}.` : "";
  byId("stale").textContent = why && why + shown;
  byId("stale").hidden = !why;
  byId("cluster").classList.toggle("stale", Boolean(why));
}

async function refresh() {
  const token = sessionStorage.getItem("token") ?? "";
  try {
    const reply = await fetch("status.json", {
      headers: { Authorization: `Bearer ${token.replace(/[^ -~]/g, "?")}` },
      signal: AbortSignal.timeout(PATIENCE_MS),
    });
    isFromLoader = reply.headers.get("Ringserve-Role") === "loader";
    const refused = reply.status === 401;
    byId("sign-in").hidden = !refused;
    byId("wrong").hidden = !token;
    if (reply.ok) [latest, heardAt] = [await reply.json(), new Date()];
    if (refused) latest = heardAt = null;
    warn(reply.ok || refused ? "" : await reply.text());
  } catch {
    warn(
      isFromLoader
        ? `The loader at ${location.host} does not answer. Rings can serve without one.`
        : `The server of this page, at ${location.host}, does not answer. The cluster may be well.`,
    );
  }
  draw();
}

async function poll() {
  // A hidden tab's title still shows the problems.
  if (!document.hidden || !heardAt || Date.now() - heardAt > HIDDEN_POLL_MS) await refresh();
  setTimeout(poll, POLL_MS);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  refresh();
});
byId("filter").addEventListener("input", (event) => {
  choices.filter = event.target.value.trim().toLowerCase();
  draw();
});
byId("cluster").addEventListener("click", (event) => {
  const tile = event.target.closest(".ring.folded");
  const button = tile?.querySelector("[data-ring]") ?? event.target.closest("[data-ring]");
  if (!button) return;
  choices.opened.set(button.dataset.ring, button.getAttribute("aria-expanded") !== "true");
  draw();
});

const linked = new URLSearchParams(location.search).get("token");
if (linked) {
  sessionStorage.setItem("token", linked);
  history.replaceState(null, "", location.pathname);
}
poll();
