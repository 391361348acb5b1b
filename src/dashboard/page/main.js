// Polls the scheduler and renders the totals, the jobs and the worker table.

const POLL_INTERVAL_MS = 2000;
const MAX_AGE_SECONDS = 8;
const FETCH_TIMEOUT_MS = 10000;
const NO_ANSWER = "it does not answer";
const IV_BYTES = 12;
const PAGE_SIZE = 10;
const MAX_DEPARTED_WORKER_COUNT = 1000; // That the scheduler lists.
const collator = new Intl.Collator("en", { numeric: true });
const findElement = (id) => document.getElementById(id);

const getStoredBytes = (worker) => Number(worker.status.bytes_stored);
const getSendRate = (worker) => worker.current_sent_bytes_per_second;
const getReceiveRate = (worker) => worker.current_received_bytes_per_second;
const formatShare = (share) => createElement("span", share >= 0.9 ? "note" : "", `${Math.round(100 * share)}%`);

const charts = [
  { title: "Disk", key: "stored_bytes", getCurrent: getStoredBytes, format: formatSize, color: "37 99 201" },
  { title: "Sent", key: "sent_bytes_per_second", getCurrent: getSendRate, format: formatRate, color: "15 122 112" },
  { title: "Received", key: "received_bytes_per_second", getCurrent: getReceiveRate, format: formatRate, color: "124 58 190" },
].map((options) => new WorkerChart(options));

const makeColumn = (title, key, format) => ({ title, format, getValue: (worker) => Number(worker.status[key]) });
const workerColumns = [
  { title: "Worker", getValue: (worker) => worker.status.name, format: String },
  { title: "State", getValue: (worker) => worker.status.state, format: (state) => createElement("span", state, state) },
  makeColumn("CPUs", "cpus", formatCount),
  makeColumn("Attempts", "attempt_count", formatCount),
  makeColumn("Stored", "bytes_stored", formatSize),
  makeColumn("Disk limit", "disk_limit_bytes", formatSize),
  { title: "Full", getValue: (worker) => getStoredBytes(worker) / (Number(worker.status.disk_limit_bytes) || Infinity), format: formatShare },
  { title: "Sending", getValue: getSendRate, format: formatRate },
  { title: "Receiving", getValue: getReceiveRate, format: formatRate },
  makeColumn("Sent", "bytes_sent", formatSize),
  makeColumn("Received", "bytes_received", formatSize),
  makeColumn("Losses", "loss_count", formatCount),
  makeColumn("Orphans", "orphan_count", formatCount),
];

let sourceUrl = ""; // Of the dashboard whose views this page shows. Empty for the one that has delivered it.
let refreshController = null;
let view = null;
let otherMemberView = null;
let sampleTimeMs = 0;
let fetchError = "";
let order = { column: workerColumns[0], direction: 1 };
let visibleWorkerCount = PAGE_SIZE;

const countWorkers = (...states) => view.workers.filter((worker) => states.includes(worker.status.state)).length;

const findMetric = (name) => view.metrics.find((metric) => metric.name === name)?.value;
const getAgeSeconds = () => (Date.now() - sampleTimeMs) / 1000;
const isStale = () => Boolean(fetchError) || (view !== null && getAgeSeconds() > MAX_AGE_SECONDS);

function renderTotals() {
  const createTile = (label, text, className = "") =>
    createElement("div", "card", createElement("span", "muted", label), createElement("strong", className, text));
  const createProblemTile = (label, count) => createTile(label, formatCount(count ?? 0), count ? "note" : "");
  const presentWorkers = view.workers.filter((worker) => !["lost", "drained"].includes(worker.status.state));
  const storedBytes = sumValues(presentWorkers, getStoredBytes);
  const limitBytes = sumValues(presentWorkers, (worker) => worker.status.disk_limit_bytes);
  patchChildren(findElement("totals"), [
    createTile("Active workers", `${formatCount(countWorkers("active"))} / ${formatCount(view.workers.length)}`),
    createTile("Tasks assigned", formatCount(sumValues(view.workers, (worker) => worker.status.attempt_count))),
    createTile("Stored", formatSize(storedBytes)),
    createTile("Disks full", formatShare(storedBytes / (limitBytes || Infinity))),
    createProblemTile("Workers lost", findMetric("lost_workers_total")),
    createProblemTile("Reruns", findMetric("reruns_total")),
    createProblemTile("Failed attempts", findMetric("failed_attempts_total")),
    createProblemTile("Orphans found", sumValues(view.workers, (worker) => worker.status.orphan_count)),
  ]);
}

// A lost worker that has returned is active again, so the table's state filter does not find it.
function renderLostWorkers() {
  const lostWorkers = view.workers.map((worker) => worker.status).filter((status) => status.loss_count > 0);
  const names = lostWorkers.slice(0, PAGE_SIZE).map(({ name, state }) => (state === "lost" ? name : `${name} (now ${state})`));
  if (lostWorkers.length > PAGE_SIZE) names.push(`and ${formatCount(lostWorkers.length - PAGE_SIZE)} more; sort the workers by Losses`);
  setText(findElement("lost-workers"), names.length ? `Lost at some time: ${names.join(", ")}` : "");
}

function renderJobs() {
  const nodes = view.jobs.map(createJobCard);
  if (!nodes.length) nodes.push(createElement("p", "muted", "No jobs"));
  if (view.omitted_job_count) {
    const text = `Not shown: ${formatCount(view.omitted_job_count)} that ended earlier. `;
    nodes.push(createElement("p", "muted", text, createCommand("handoff jobs"), " lists all"));
  }
  patchChildren(findElement("jobs"), nodes);
}

function compareWorkers(left, right) {
  const [leftValue, rightValue] = [left, right].map(order.column.getValue);
  return order.direction * (typeof leftValue === "string" ? collator.compare(leftValue, rightValue) : leftValue - rightValue);
}

function renderWorkers() {
  if (!view) return;
  const [name, state] = [findElement("filter").value.trim().toLowerCase(), findElement("state").value];
  for (const option of findElement("state").options) {
    if (option.value) setText(option, `${option.value} (${formatCount(countWorkers(option.value))})`);
  }
  const workers = view.workers
    .filter(({ status }) => status.name.toLowerCase().includes(name) && (!state || status.state === state))
    .sort(compareWorkers);
  charts.forEach((chart) => chart.render(view, workers));
  const titles = workerColumns.map((column) => column.title);
  const rows = workers
    .slice(0, visibleWorkerCount)
    .map((worker) => createRow(worker.status.name, titles, workerColumns.map((column) => column.format(column.getValue(worker)))));
  patchChildren(findElement("workers"), rows);
  const isCut = countWorkers("lost", "drained") >= MAX_DEPARTED_WORKER_COUNT;
  const omission = isCut ? `, with only the newest ${formatCount(MAX_DEPARTED_WORKER_COUNT)} that are lost or drained` : "";
  setText(findElement("worker-count"), `${formatCount(rows.length)} of ${formatCount(workers.length)} workers${omission}`);
  findElement("show-more").hidden = rows.length === workers.length;
}

// Also runs on a timer, because a request to a stopped scheduler neither succeeds nor fails.
function renderConnection() {
  const time = new Date(sampleTimeMs).toLocaleTimeString();
  const age = view ? ` This page shows the state at ${time}, ${formatDuration(getAgeSeconds())} ago.` : "";
  const liveText = view ? `Updated ${time}` : "Loading";
  document.body.classList.toggle("stale", isStale());
  document.title = isStale() ? "handoff (no data)" : "handoff";
  setText(findElement("connection"), isStale() ? `No data from the scheduler: ${fetchError || NO_ANSWER}.${age}` : liveText);
  const isGroup = view?.schedulers.length > 0;
  findElement("group").hidden = !isGroup;
  document.querySelector("main").hidden = isGroup && !hasScheduler(view);
  if (isGroup) renderGroup(view, isStale() ? otherMemberView : view);
}

function createColumnHeader(column, index) {
  const header = createElement("th", "", createElement("button", "", column.title));
  header.onclick = () => {
    order = { column, direction: order.column === column ? -order.direction : index < 2 ? 1 : -1 };
    for (const other of header.parentNode.children) other.ariaSort = null;
    header.ariaSort = order.direction > 0 ? "ascending" : "descending";
    renderWorkers();
  };
  return header;
}

async function fetchResponse(url, signal) {
  const response = await fetch(url, { signal }).catch(() => null);
  if (!response?.ok) throw new Error(response ? await response.text() : NO_ANSWER);
  return response;
}

const formatHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

// Does not send `token`, because another user may own a port whose scheduler or tunnel is not running. http_server.h
// describes the exchange.
async function fetchEncryptedText(baseUrl, path, token, signal) {
  const encodeText = (text) => new TextEncoder().encode(text);
  const tokenKey = await crypto.subtle.importKey("raw", encodeText(token), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const nonce = formatHex(crypto.getRandomValues(new Uint8Array(16)));
  const computeHmac = async (label) => new Uint8Array(await crypto.subtle.sign("HMAC", tokenKey, encodeText(`${label}/${nonce}/${path}`)));
  const response = await fetchResponse(`${baseUrl}${path}?nonce=${nonce}&signature=${formatHex(await computeHmac("request"))}`, signal);
  const body = new Uint8Array(await response.arrayBuffer());
  const responseKey = await crypto.subtle.importKey("raw", await computeHmac("response"), "AES-GCM", false, ["decrypt"]);
  const text = await crypto.subtle.decrypt({ name: "AES-GCM", iv: body.subarray(0, IV_BYTES) }, responseKey, body.subarray(IV_BYTES)).catch(() => null);
  if (!text) throw new Error("Another program answers at the dashboard's address");
  return new TextDecoder().decode(text);
}

async function fetchView(baseUrl, range, signal) {
  const path = `view/${range}`;
  const token = new URLSearchParams(location.search).get("token"); // Without one, a proxy adds it.
  if (token && isSecureContext) return JSON.parse(await fetchEncryptedText(baseUrl, path, token, signal));
  // Browsers withhold crypto.subtle from a page that came unencrypted over the network, as its token has.
  if (token && isLoopbackHost(new URL(baseUrl, location).hostname)) throw new Error(NO_ANSWER);
  return (await fetchResponse(baseUrl + path + location.search, signal)).json();
}

// Cancels the previous refresh, which may be for another range or wait for a member that no longer answers.
async function refreshView() {
  refreshController?.abort();
  const controller = (refreshController = new AbortController());
  setTimeout(() => controller.abort(), FETCH_TIMEOUT_MS);
  const result = await fetchView(sourceUrl, findElement("range").value, controller.signal).catch((error) => error);
  if (controller !== refreshController) return;
  fetchError = result instanceof Error ? result.message.trim().replace(/\.$/, "") || NO_ANSWER : "";
  if (!fetchError) {
    view = result;
    sampleTimeMs = Date.now() - 1000 * view.age_seconds;
    renderTotals();
    rememberDashboardUrls(view);
    renderLostWorkers();
    renderJobs();
    renderWorkers();
  }
  renderConnection();
}

async function followLeader() {
  const needsLeader = view?.schedulers.length > 0 && (isStale() || !hasScheduler(view));
  otherMemberView = needsLeader ? await searchOtherMembers(view) : null;
  if (!otherMemberView || !hasScheduler(otherMemberView)) return;
  // Opening the leader's own page would send the token, and run the script of whichever program has that port.
  sourceUrl = dashboardUrls.get(otherMemberView.schedulers[otherMemberView.member_index].address);
  await refreshView();
}

async function repeatWhileVisible(action, intervalMs) {
  for (;;) {
    if (!view || !document.hidden) await action();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

findElement("charts").append(...charts.map((chart) => chart.element));
findElement("worker-columns").append(...workerColumns.map(createColumnHeader));
findElement("filter").oninput = findElement("state").onchange = window.onresize = renderWorkers;
findElement("range").onchange = refreshView;
findElement("show-more").onclick = () => {
  visibleWorkerCount *= 5;
  renderWorkers();
};
document.onvisibilitychange = () => document.hidden || refreshView();
repeatWhileVisible(refreshView, POLL_INTERVAL_MS);
repeatWhileVisible(renderConnection, 1000);
repeatWhileVisible(followLeader, 1000);
