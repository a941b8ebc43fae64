"use strict";
// Turns a status into a description of the page. It touches no document.

const FEW_STAGES = 60; // Up to this many, every ring is drawn in full.
const MAX_UNFOLDED = 2; // Beyond it, only this many of the rings that need attention are.
const MAX_PROBLEMS = 6;
const MAX_NOTES = 8;
const QUEUE_FULL_ROWS = 2048;
const HUES = [262, 305, 200];
const MILD = ["stage_slow", "link_slow", "latency_missed", "versions_differ", "no_standby", "rings_out"];
const OUT_OF_RING = ["incoming", "outgoing", "stopping"];
const PHASES = {
  fetching: "Fetching the weights",
  staging: "Staging the weights",
  placing: "Placing the stages",
  draining: "Draining the old rings",
};
const FAULTS = ["failed", "hung", "unknown"];

function h(tag, properties, ...children) {
  if (typeof properties === "string") properties = { class: properties };
  return { tag, properties, children: children.flat().filter((child) => child) };
}

const number = new Intl.NumberFormat("en-US").format;
const plural = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
const percent = (share) => `${Math.round(share * 100)}%`;
const duration = (s) => (s >= 1 ? `${s.toFixed(1)} s` : `${Math.round(s * 1000)} ms`);
const minutes = (s) => (s >= 60 ? `${Math.floor(s / 60)} min ` : "") + `${Math.floor(s % 60)} s`;
const size = (n) => (n >= 1e9 ? `${number(+(n / 1e9).toFixed(1))} GB` : `${(n / 1e6).toFixed(1)} MB`);
const sum = (rows, read) => rows.reduce((total, row) => total + read(row), 0);
const keyOf = (row) => `${row.generation} ${row.ring}`;
const hue = (generation) => HUES[(generation + HUES.length - 1) % HUES.length];
const chip = (kind, text) => h("span", `chip ${kind}`, text);
const isInService = (ring) => ["serving", "draining"].includes(ring.state);
const isDown = (ring) => isInService(ring) && !ring.healthy;
const stateOf = (ring) => (ring.drained ? "drained" : isDown(ring) ? "down" : ring.state);
const isLive = (load) => !["retired", "failed"].includes(load.state);
const isAtFault = (stage) => FAULTS.includes(stage.state);

// Two models may give their rings one name. With only one, its name would be noise.
function modelOf(status, row) {
  return new Set(status.loads.filter(isLive).map((load) => load.name)).size > 1 ? nameOf(status, row) : "";
}
const nameOf = ({ loads }, { generation }) => loads.find((load) => load.generation === generation)?.name ?? "";
const ofModel = (status, row) => modelOf(status, row) && ` (${modelOf(status, row)})`;

function view(status, choices) {
  const rings = new Map(
    status.rings.map((ring) => [
      keyOf(ring),
      { ...ring, model: modelOf(status, ring), modelName: nameOf(status, ring), stages: [] },
    ]),
  );
  for (const stage of status.stages) {
    if (!OUT_OF_RING.includes(stage.state)) rings.get(keyOf(stage))?.stages.push(stage);
  }
  const all = [...rings.values()];
  const sick = new Set(status.problems.filter((p) => p.kind === "host_sick").map((p) => p.subject));
  return [
    problems(status),
    underWay(status),
    figures(status, all),
    loads(status, all),
    ringList(all, choices, sick),
    tenants(status),
    moves(status),
    nodes(status),
  ];
}

function problems({ problems }) {
  if (!problems.length) return h("section", { id: "problems", class: "fine" }, "No problems");
  // One lost host may break many rings, so its other problems fold under its first.
  const groups = new Map();
  problems.forEach(({ subject, text }, index) => {
    groups.set(subject || index, [...(groups.get(subject || index) ?? []), text]);
  });
  const item = (text) => h("li", {}, text);
  const folded = (title, items) => h("details", {}, h("summary", {}, title), h("ul", {}, items));
  const items = [...groups].flatMap(([host, [first, ...others]]) =>
    others.length > 1
      ? h("li", {}, first, folded(`${number(others.length)} more of host ${host}`, others.map(item)))
      : [first, ...others].map(item),
  );
  const rest = items.slice(MAX_PROBLEMS);
  return h(
    "section",
    { id: "problems", class: problems.every((p) => MILD.includes(p.kind)) ? "mild" : "grave" },
    h("h2", {}, plural(problems.length, "problem")),
    h("ul", {}, items.slice(0, MAX_PROBLEMS)),
    rest.length && folded(`${number(rest.length)} more`, rest),
  );
}

function underWay(status) {
  const { rings, notes } = status;
  const busy = rings.filter((ring) => ring.activity);
  const item = ({ ring, generation, activity: { text, done } }) =>
    h(
      "li",
      { "--hue": hue(generation) },
      h("b", {}, `Ring ${ring}`),
      ` of generation ${generation}${ofModel(status, { generation })}, ${text}`,
      done !== null && h("div", "meter", h("i", { class: "placing", "--size": 1, "--done": done })),
    );
  return h(
    "ul",
    { id: "under-way", class: "card", hidden: busy.length + notes.length ? undefined : "" },
    busy.slice(0, MAX_PROBLEMS).map(item),
    busy.length > MAX_PROBLEMS && h("li", "quiet", `and ${plural(busy.length - MAX_PROBLEMS, "more ring")}`),
    notes.map((note) => h("li", "quiet", `Note: ${note.text}`)),
  );
}

// In a reload a ring counts once, and one that is stopped for its successor counts as missing.
function ringsServing({ loads }, rings) {
  let [serving, planned] = [0, 0];
  for (const model of new Set(loads.map((load) => load.name))) {
    const generations = loads
      .filter((load) => load.name === model)
      .map((load) => rings.filter((ring) => ring.generation === load.generation));
    const names = new Set(generations.flat().filter((r) => stateOf(r) === "serving").map((r) => r.ring));
    serving += names.size;
    planned += Math.max(names.size, ...generations.map((own) => own.length));
  }
  return [number(serving), planned];
}

function figures(status, rings) {
  const figure = (name, value, of) =>
    h(
      "div",
      {},
      h("dt", {}, name),
      h("dd", {}, value, of !== undefined && h("small", {}, ` / ${number(of)}`)),
    );
  const share = (name, rows, test) => figure(name, number(rows.filter(test).length), rows.length);
  const role = (name) => status.nodes.filter((node) => node.role === name);
  const answering = rings.filter((ring) => ring.healthy);
  const running = sum(answering, (ring) => ring.running);
  const flex = sum(rings, flexSessions);
  // Gateways time only answers that have ended.
  const gap = status.token_gap_s || sum(answering, (ring) => ring.running * ring.lap_s) / running;
  const inService = rings.filter(isInService); // A reload's new rings are not yet expected to work.
  return h(
    "dl",
    "figures card",
    figure("Tokens/s", number(Math.round(sum(answering, (ring) => ring.tokens_per_s)))),
    figure("Sessions running", number(running)),
    figure("Waiting", number(sum(rings, (r) => r.waiting) + sum(status.nodes, (n) => n.held))),
    flex > 0 && figure("Flex running", number(sum(answering, (ring) => ring.flex_running)), flex),
    figure("Token gap", running && gap ? duration(gap) : "–"),
    figure("Rings serving", ...ringsServing(status, rings)),
    share(
      "Stages ready",
      inService.flatMap((ring) => ring.stages),
      (stage) => stage.state === "ready",
    ),
    share("Hosts", role("agent"), (node) => node.connected),
    share("Gateways", role("gateway"), (node) => node.connected),
  );
}

function loads(status, rings) {
  const live = status.loads.filter(isLive);
  const cards = live.map((load) =>
    loadCard(load, rings.filter((r) => r.generation === load.generation), status),
  );
  return h(
    "section",
    { id: "loads" },
    h("h2", {}, "Generations", status.progress && h("span", "progress", status.progress)),
    h(
      "div",
      "loads",
      cards.length
        ? cards
        : h("p", "quiet", "None."),
    ),
  );
}

function endings(row, when) {
  const words = ["completed", "late", "refused", "cut"].map((n) => `${number(row[n])} ${n}`);
  const p95 = (name, seconds) => seconds && words.push(`p95 ${name} ${duration(seconds)}`);
  p95("first token", row.first_token_p95_s);
  p95("token gap", row.token_gap_p95_s);
  return h("p", "quiet endings", `${when}: ${words.map((word) => word.replaceAll(" ", "\u00a0")).join(" · ")}`);
}

function howFar({ phase, elapsed_s, left_s, fraction, done_bytes, total_bytes }) {
  const words = [
    percent(fraction),
    total_bytes && `${size(done_bytes)} of ${size(total_bytes)}${phase === "staging" ? " in whole slices" : ""}`,
    left_s !== null && `about ${minutes(Math.ceil(left_s))} left`,
    `${minutes(elapsed_s)} since the load began`,
  ];
  return [
    h("p", "phase", h("b", {}, PHASES[phase]), ` ${words.filter(Boolean).join(" · ")}`),
    h(
      "div",
      { class: "meter", role: "progressbar", "aria-label": phase, "aria-valuenow": Math.round(fraction * 100) },
      h("i", { class: "placing", "--size": 1, "--done": fraction }),
    ),
  ];
}

// A generation that should serve is no better off than its best ring.
function loadState(load, rings) {
  const states = rings.map(stateOf);
  if (load.state === "placing" || states.includes(load.state)) return load.state;
  return ["down", "drained"].find((state) => states.includes(state)) ?? load.state;
}

function loadCard(load, rings, status) {
  const own = (rows) => rows.find((row) => row.generation === load.generation);
  const [traffic, before] = [own(status.traffic), own(status.traffic_before)];
  const seconds = traffic?.seconds || status.traffic_s;
  const span = seconds < 120 ? `${Math.round(seconds)} s` : `${Math.round(seconds / 60)} minutes`;
  const cost = `${duration(load.step_s)} a step and ${number(Math.round(load.row_s * 1e6))} µs a row`;
  const state = loadState(load, rings);
  const counts = ["serving", "draining", "placing", "waiting", "drained", "down"]
    .map((state) => [state, rings.filter((ring) => stateOf(ring) === state).length])
    .filter(([, count]) => count);
  const placing = rings.filter((ring) => ring.state === "placing").flatMap((ring) => ring.stages);
  const loaded = placing.filter((stage) => ["ready", "suspended"].includes(stage.state)).length;
  const words = counts.map(([state, count]) => `${plural(count, "ring")} ${state}`);
  if (placing.length) words.push(`${number(loaded)} of ${plural(placing.length, "stage")} loaded`);
  words.push(
    plural(
      sum(rings, (ring) => ring.running),
      "session",
    ),
  );
  if (rings.some(flexSessions)) words.push(plural(sum(rings, flexSessions), "flex session"));
  return h(
    "article",
    { class: "load card", "--hue": hue(load.generation) },
    h(
      "h3",
      {},
      h("b", {}, `Generation ${load.generation}`),
      chip(state === "down" ? "fault" : "own", state),
      load.share !== null && chip("own", `canary at ${+(load.share * 100).toFixed(2)}%`),
      h(
        "span",
        { class: "quiet", title: load.model },
        [load.name, load.reason].filter(Boolean).join(" · "),
      ),
    ),
    load.progress
      ? howFar(load.progress)
      : h("div", "meter", counts.map(([state, count]) => h("i", { class: state, "--size": count }))),
    h("p", "quiet", words.join(" · ")),
    load.step_s && h("p", "quiet cost", `Own cost, over all stages: ${cost}`),
    traffic && endings(traffic, `Last ${span}`),
    before && endings(before, "Before the canary"),
  );
}

function urgency(ring) {
  if (ring.drained) return 0;
  if (isDown(ring) || ring.stages.some(isAtFault)) return 2;
  return ring.activity || ring.stages.some((stage) => stage.slow) ? 1 : 0;
}

function ringList(rings, { filter, opened }, sick) {
  const matches = (name) => name.toLowerCase().includes(filter);
  const found = rings.filter(
    (ring) => [ring.ring, ring.modelName, ...ring.standby, ...ring.stages.map((stage) => stage.host)].some(matches),
  );
  // A ring that waits for its turn has nothing to draw, and its generation's card counts it.
  const drawn = found.filter((ring) => ring.stages.length);
  const byName = new Intl.Collator("en", { numeric: true }).compare;
  drawn.sort(
    (a, b) => urgency(b) - urgency(a) || byName(a.ring, b.ring) || a.generation - b.generation,
  );
  const few = sum(drawn, (ring) => ring.stages.length) <= FEW_STAGES;
  const cards = drawn.map((ring, index) => {
    const urgent = urgency(ring) > 0 && index < MAX_UNFOLDED && ring.stages.length <= FEW_STAGES;
    return ringCard(ring, opened.get(keyOf(ring)) ?? (few || urgent), filter, sick);
  });
  const key = (kind, text) => h("span", {}, h("i", kind), text);
  return h(
    "section",
    { id: "rings" },
    h(
      "h2",
      {},
      "Rings",
      h(
        "span",
        "legend",
        key("busy", "capacity in use"),
        key("queued", "queued rows"),
        key("slow", "slow"),
        key("fault", "failed, sick or silent"),
      ),
    ),
    h(
      "div",
      "rings",
      cards.length ? cards : h("p", "quiet", filter ? "No ring or host has that name." : "None."),
    ),
  );
}

// Rings' names tend to differ at their ends.
const shortened = (name) => (name.length > 9 ? `${name.slice(0, 2)}…${name.slice(-6)}` : name);

function standbyChip(host, marked, [ready, total] = []) {
  const staging = ready === total ? "staged" : `staging ${ready} of ${total}`;
  return chip(marked ? "marked" : "", `standby ${host}${total ? `: ${staging}` : ""}`);
}

function ringCard(ring, open, filter, sick) {
  const hosts = [];
  for (const stage of ring.stages) {
    if (hosts.at(-1)?.[0].host !== stage.host) hosts.push([]);
    hosts.at(-1).push(stage);
  }
  const state = stateOf(ring);
  const isSought = (host) => filter && host.toLowerCase().includes(filter);
  const wide = open || ring.stages.length > 24;
  const fact = (value, name) => h("span", {}, h("b", {}, value), ` ${name}`);
  const work = [
    fact(number(Math.round(ring.tokens_per_s)), "tokens/s"),
    ring.running && fact(duration(ring.lap_s), "token gap"),
    fact(percent(ring.cache_used), "cache"),
    fact(percent(ring.capacity_used), `of capacity${ring.bottleneck && `, by ${ring.bottleneck}`}`),
  ];
  const noted = ring.stages.filter(
    (stage) => stage.error || (wide && !open && (stage.slow || isAtFault(stage))),
  );
  return h(
    "article",
    {
      class: `ring card ${open ? "open" : "folded"} ${wide ? "wide" : ""} urgency-${urgency(ring)} ${state}`,
      "--hue": hue(ring.generation),
      "--used": ring.healthy ? Math.min(ring.capacity_used, 1).toFixed(2) : 0,
    },
    h(
      "button",
      { "data-ring": keyOf(ring), "aria-expanded": String(open) },
      h("b", { class: "name", title: ring.ring }, wide ? ring.ring : shortened(ring.ring)),
      ring.model && chip("own", ring.model),
      chip("own", `${wide ? "generation" : "gen"} ${ring.generation}`),
      (wide || state !== "serving") && chip(state === "down" ? "fault" : "", state),
      wide && ring.placement && chip("", `placement ${ring.placement}`),
      ring.standby
        .filter((host) => wide || isSought(host))
        .map((host) => standbyChip(host, isSought(host), new Map(Object.entries(ring.staged)).get(host))),
      wide && ring.cache_lent && chip("slow", `${percent(ring.cache_lent)} of its cache lent`),
      wide &&
        ring.mirrored &&
        chip("", `cache ${percent(ring.mirrored)} mirrored${ring.standby.length ? "" : " on a returned host"}`),
      !open && urgency(ring) === 1 && chip("slow", ring.activity ? "recovering" : "slow"),
      h(
        "span",
        "facts",
        wide
          ? [
              fact(number(ring.running), "running"),
              fact(number(ring.waiting), "waiting"),
              flexSessions(ring) > 0 && fact(number(flexSessions(ring)), "flex"),
              ...(ring.healthy && (ring.running || !ring.drained) ? work : []),
            ]
          : h("span", { title: "Sessions running" }, number(ring.running + ring.flex_running)),
      ),
    ),
    h(
      "div",
      "loop",
      h(
        "ol",
        "hosts",
        hosts.map((stages) => hostBox(stages, open, filter, sick, ring.activity?.moving ?? {})),
      ),
      open && h("span", "back", "◂ next tokens"),
    ),
    noted.length &&
      h(
        "ul",
        "notes",
        noted.slice(0, MAX_NOTES).map((stage) => h("li", {}, describe(stage))),
      ),
  );
}

function hostBox(stages, open, filter, sick, moving) {
  const { host, index } = stages[0];
  const marked = filter && host.toLowerCase().includes(filter);
  return h(
    "li",
    { class: `host ${marked ? "marked" : ""} ${sick.has(host) ? "sick" : ""}`, "--size": stages.length },
    open &&
      h(
        "h4",
        { title: host },
        h("span", {}, host),
        index === 0 && h("small", {}, "head"),
        sick.has(host) && chip("fault", "sick"),
        Object.hasOwn(moving, host) && h("span", "to", `→ ${moving[host]}`),
      ),
    h(
      "div",
      "stages",
      stages.map((stage) => stageCell(stage, open)),
    ),
  );
}

function describe(stage) {
  const state =
    stage.state === "unknown" ? "host silent" : stage.state + (stage.slow ? ", slow" : "");
  const work = stage.state === "ready" ? `, ${plural(stage.queued_rows, "row")} queued` : "";
  return `Stage ${stage.index} on ${stage.host}, layers ${stage.layers}: ${state}${work}${stage.error && `. ${stage.error}`}`;
}

function stageCell(stage, open) {
  const ready = stage.state === "ready";
  const kind = isAtFault(stage) ? "fault" : stage.slow ? "slow" : stage.state;
  const properties = {
    class: `stage ${kind}`,
    title: describe(stage),
    "--queued": Math.min(stage.queued_rows / QUEUE_FULL_ROWS, 1).toFixed(2),
  };
  if (!open) return h("div", properties);
  return h(
    "div",
    properties,
    h(
      "span",
      "layers",
      h("span", {}, stage.layers.replace("-", "–")),
      h("small", {}, `#${stage.index}`),
    ),
    h("b", "word", stage.state === "unknown" ? "silent" : stage.slow ? "slow" : stage.state),
    h("span", "queue", ready && `${number(stage.queued_rows)} queued`),
  );
}

function flexSessions(ring) {
  return ring.flex_running + ring.flex_waiting;
}

function tenants({ tenants }) {
  const item = (row) => {
    const words = [
      plural(row.completed, "answer"),
      `${number(row.prompt_tokens)} tokens in, ${number(row.completion_tokens)} out`,
    ];
    if (row.first_token_s) words.push(`mean first token ${duration(row.first_token_s)}`);
    if (row.token_gap_s) words.push(`mean token gap ${duration(row.token_gap_s)}`);
    const tier = row.tier === "flex" && [chip("", "flex"), " "];
    return h("li", {}, h("b", {}, row.tenant), " ", tier, h("span", "quiet", words.join(" · ")));
  };
  return h(
    "section",
    { id: "tenants", hidden: tenants.length ? undefined : "" },
    h("h2", {}, "Busiest tenants in the last minute"),
    h("ol", "card", tenants.map(item)),
  );
}

function moves(status) {
  const { moves } = status;
  const item = ({ at, generation, detail, by, reason }) =>
    h(
      "li",
      {},
      h("span", "quiet", `${new Date(at * 1000).toLocaleString()} `),
      `${by} moved generation ${generation}${ofModel(status, { generation })} ${detail}${reason && ` (${reason})`}`,
    );
  return h(
    "section",
    { id: "moves", hidden: moves.length ? undefined : "" },
    h("h2", {}, "Latest takeovers and moves"),
    h("ol", "card", moves.map(item).reverse()),
  );
}

function nodes(status) {
  const odd = status.nodes.filter(
    (node) => !node.connected || node.drained || node.version !== status.version,
  );
  const words = (node) => [
    !node.connected && "silent",
    node.drained && "drained",
    node.connected && node.version !== status.version && `runs ${node.version}`,
  ];
  return h(
    "section",
    { id: "nodes" },
    odd.length && h("h2", {}, "Nodes that differ"),
    odd.map((node) =>
      chip(
        node.connected || node.drained ? "" : "fault",
        `${node.role} ${node.name}: ${words(node).filter(Boolean).join(", ")}`,
      ),
    ),
  );
}
