// Polls the scheduler and renders the totals, the jobs and the worker table. 64-bit integers arrive as strings.

const POLL_INTERVAL_MS = 2000;
const PAGE_SIZE = 10;
const collator = new Intl.Collator("en", { numeric: true });
const findElement = (id) => document.getElementById(id);

const charts = [
  { title: "Disk", key: "stored_mib", unit: MIB, format: formatSize, color: "37 99 201" },
  { title: "Sent", key: "sent_kib_per_second", unit: KIB, format: formatRate, color: "15 122 112" },
  { title: "Received", key: "received_kib_per_second", unit: KIB, format: formatRate, color: "124 58 190" },
].map((options) => new WorkerChart(options));

const makeColumn = (title, key, format) => ({ title, format, getValue: (worker) => Number(worker.status[key]) });
const makeRateColumn = (title, key) => ({ title, format: formatRate, getValue: (worker) => KIB * worker[key].at(-1) });
const workerColumns = [
  { title: "Worker", getValue: (worker) => worker.status.name, format: String },
  { title: "State", getValue: (worker) => worker.status.state, format: (state) => createElement("span", state, state) },
  makeColumn("CPUs", "cpus", formatCount),
  makeColumn("Attempts", "attempt_count", formatCount),
  makeColumn("Stored", "bytes_stored", formatSize),
  makeColumn("Disk limit", "disk_limit_bytes", formatSize),
  makeRateColumn("Sending", "sent_kib_per_second"),
  makeRateColumn("Receiving", "received_kib_per_second"),
  makeColumn("Sent", "bytes_sent", formatSize),
  makeColumn("Received", "bytes_received", formatSize),
  makeColumn("Losses", "loss_count", formatCount),
  makeColumn("Orphans", "orphan_count", formatCount),
];

let view = null;
let order = { column: workerColumns[0], direction: 1 };
let visibleWorkerCount = PAGE_SIZE;
const toggledJobs = new Map(); // Job id to whether the user left it expanded.

const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + Number(getValue(item)), 0);

function renderTotals() {
  const countWorkers = (state) => view.workers.filter((worker) => worker.status.state === state).length;
  const createTile = (label, text, className = "") =>
    createElement("div", "card", createElement("span", "muted", label), createElement("strong", className, text));
  const createProblemTile = (label, count) => createTile(label, formatCount(count ?? 0), count ? "note" : "");
  findElement("totals").replaceChildren(
    createTile("Active workers", `${formatCount(countWorkers("active"))} / ${formatCount(view.workers.length)}`),
    createTile("Tasks assigned", formatCount(sumValues(view.workers, (worker) => worker.status.attempt_count))),
    createTile("Stored", formatSize(sumValues(view.workers, (worker) => worker.status.bytes_stored))),
    createProblemTile("Workers lost", view.metrics.lost_workers_total),
    createProblemTile("Reruns", view.metrics.reruns_total),
    createProblemTile("Failed attempts", view.metrics.failed_attempts_total),
    createProblemTile("Orphans found", sumValues(view.workers, (worker) => worker.status.orphan_count)));
}

function createArrayRow(array, etaSeconds) {
  const segments = ["finished", "failed", "running"].map((state) => {
    const segment = createElement("span", state);
    segment.style.width = `${(100 * array[state]) / array.task_count}%`;
    return segment;
  });
  const isDone = Number(array.finished) + Number(array.failed) === Number(array.task_count);
  return createRow("td", [
    array.name,
    createElement("div", "bar", ...segments),
    `${formatCount(array.finished)} / ${formatCount(array.task_count)}`,
    formatCount(array.running),
    createElement("span", Number(array.failed) ? "failed" : "", formatCount(array.failed)),
    Number(array.finished) ? formatDuration(array.mean_run_seconds) : "–",
    isDone ? "done" : etaSeconds < 0 ? "–" : formatDuration(etaSeconds),
  ]);
}

function createJobCard({ status, eta_seconds: etaSeconds }) {
  const facts = [
    `${formatCount(status.task_counts.finished)} / ${formatCount(sumValues(Object.values(status.task_counts), Number))} tasks`,
    formatDuration(status.elapsed_seconds),
    `${formatCount(status.rerun_count)} reruns`,
    `${formatSize(status.bytes_written)} written`,
    `${formatSize(status.bytes_transferred)} moved`,
    `${formatCount(status.delivered_result_count)} / ${formatCount(status.result_count)} results`,
  ];
  const summary = createElement(
    "summary", "",
    createElement("h3", "", `${status.id}. ${status.name} `, createElement("span", status.state, status.state)),
    ...facts.map((fact) => createElement("span", "muted", fact)));
  const card = createElement(
    "details", "card", summary,
    createElement(
      "table", "",
      createRow("th", ["Array", "", "Finished", "Assigned", "Failed", "Mean time", "ETA"]),
      ...status.arrays.map((array, index) => createArrayRow(array, etaSeconds[index]))),
    ...status.notes.map((note) => createElement("p", "note", note)),
    ...status.errors.map((error) => createElement("p", "error", error)));
  card.open = toggledJobs.get(status.id) ?? !["finished", "cancelled"].includes(status.state);
  summary.onclick = () => toggledJobs.set(status.id, !card.open);
  return card;
}

function compareWorkers(left, right) {
  const [leftValue, rightValue] = [left, right].map(order.column.getValue);
  return order.direction * (typeof leftValue === "string" ? collator.compare(leftValue, rightValue) : leftValue - rightValue);
}

function renderWorkers() {
  if (!view) return;
  const filter = findElement("filter").value.toLowerCase();
  const workers = view.workers
    .filter(({ status }) => status.name.toLowerCase().includes(filter) || status.state === filter)
    .sort(compareWorkers);
  charts.forEach((chart) => chart.render(view, workers));
  const rows = workers
    .slice(0, visibleWorkerCount)
    .map((worker) => createRow("td", workerColumns.map((column) => column.format(column.getValue(worker)))));
  findElement("workers").replaceChildren(...rows);
  findElement("worker-count").textContent = `${formatCount(rows.length)} of ${formatCount(workers.length)} workers`;
  findElement("show-more").hidden = rows.length === workers.length;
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

async function refreshView() {
  const connection = findElement("connection");
  try {
    const response = await fetch(`view/${findElement("range").value}${location.search}`, { signal: AbortSignal.timeout(10000) });
    if (!response.ok) throw new Error(await response.text());
    view = await response.json();
  } catch (error) {
    connection.replaceChildren(createElement("span", "error", `No data from the scheduler: ${error.message}`));
    return;
  }
  connection.replaceChildren(createElement("span", "muted", `Updated ${new Date().toLocaleTimeString()}`));
  renderTotals();
  const cards = view.jobs.map(createJobCard);
  findElement("jobs").replaceChildren(...(cards.length ? cards : [createElement("p", "muted", "No jobs")]));
  renderWorkers();
}

findElement("charts").append(...charts.map((chart) => chart.element));
findElement("worker-columns").append(...workerColumns.map(createColumnHeader));
findElement("filter").oninput = renderWorkers;
findElement("range").onchange = refreshView;
findElement("show-more").onclick = () => {
  visibleWorkerCount *= 5;
  renderWorkers();
};
for (;;) {
  if (!view || !document.hidden) await refreshView();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
