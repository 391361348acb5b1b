// The card of a job: its totals, its arrays and why it waits or has failed.

const ARRAY_TITLES = ["Array", "", "Finished", "Assigned", "Failed", "Mean time", "ETA"];

// Matches a terminal's control sequences: CSI (colors, cursor), OSC (titles, links) and the short ones.
const ESCAPE_SEQUENCE = /\x1b(?:\[[0-?]*[ -/]*[@-~]|\][^\x07\x1b\n]*(?:\x07|\x1b\\)?|[ -/]*[0-~])/g;
const formatLog = (text) => text.replace(ESCAPE_SEQUENCE, "").replace(/\r\n?/g, "\n");
const createCommand = (text) => createElement("code", "", text);

// `omittedCount` is the part of `total` that is skipped or absent.
function formatProgress(count, total, omittedCount, noun, omission) {
  const text = `${formatCount(count)} / ${formatCount(total - omittedCount)}${noun}`;
  return Number(omittedCount) ? `${text}, ${formatCount(omittedCount)} ${omission}` : text;
}

function createArrayRow(array) {
  const isDone = Number(array.finished) + Number(array.skipped) + Number(array.failed) === Number(array.task_count);
  return createRow(array.name, ARRAY_TITLES, [
    array.name,
    createBar(["finished", "skipped", "failed", "running"].map((state) => [state, array[state] / array.task_count])),
    formatProgress(array.finished, array.task_count, array.skipped, "", "skipped"),
    formatCount(array.running),
    createElement("span", Number(array.failed) ? "failed" : "", formatCount(array.failed)),
    Number(array.finished) ? formatDuration(array.mean_run_seconds) : "–",
    isDone ? "done" : array.eta_seconds > 0 ? formatDuration(array.eta_seconds) : "–",
  ]);
}

const isErrorOf = (error, failure) => error.startsWith(`task ${failure.task_name} failed`);

function createFailure({ task_name: name, message, exit }, error = message) {
  const logs = [["stderr", exit.stderr_tail], ["stdout", exit.stdout_tail]].filter(([, tail]) => tail);
  const failure = createElement(
    "div", "failure",
    createElement("p", "error", error),
    ...logs.flatMap(([stream, tail]) => [
      createElement("p", "muted", `End of ${stream}`),
      createElement("div", "log", createElement("pre", "", formatLog(tail))),
    ]),
    ...(logs.length ? [] : [createElement("p", "muted", "It printed nothing")]));
  return setAttribute(failure, "data-key", name);
}

// Says what the card leaves out.
function listOmissions(status, taskCount, failureCount) {
  const omissions = [];
  const unlistedCount = taskCount - sumValues(status.arrays, (array) => array.task_count);
  if (unlistedCount > 0) omissions.push([`${formatCount(unlistedCount)} tasks of further arrays are not shown`]);
  if (status.task_counts.failed > failureCount) {
    omissions.push([
      `Logs are shown for ${failureCount} of ${formatCount(status.task_counts.failed)} failed tasks. `,
      createCommand(`handoff tasks ${status.id} --state failed`), " lists all, and ",
      createCommand(`handoff logs ${status.id} TASK`), " shows one",
    ]);
  }
  return omissions.map((children) => createElement("p", "muted", ...children));
}

function listStragglers(status) {
  const texts = status.stragglers.map((straggler) =>
    `Straggler: ${straggler.task} has run for ${formatDuration(straggler.run_seconds)} on ${straggler.worker}, ` +
    `against an expected ${formatDuration(straggler.expected_seconds)}` +
    (straggler.backup_worker ? `; a backup attempt is on ${straggler.backup_worker}` : ""));
  const omittedCount = status.straggler_count - texts.length;
  if (omittedCount > 0) texts.push(`${formatCount(omittedCount)} more stragglers`);
  return texts.map((text) => createElement("p", "note", text));
}

function createJobCard(job) {
  const { status, failures } = job;
  const taskCount = sumValues(Object.values(status.task_counts), Number);
  const etaPrefix = status.is_eta_lower_bound ? "at least " : "";
  const eta = status.eta_seconds > 0 ? etaPrefix + formatDuration(status.eta_seconds) : "–";
  const facts = [
    formatProgress(status.task_counts.finished, taskCount, status.task_counts.skipped, " tasks", "skipped"),
    formatDuration(status.elapsed_seconds),
    `${formatCount(status.rerun_count)} reruns`,
    ...(Number(status.backup_count) > 0 ? [`${formatCount(status.backup_count)} backup attempts`] : []),
    `${formatSize(status.bytes_written)} written`,
    `${formatSize(status.bytes_transferred)} moved`,
    ...(Number(status.bytes_imported) > 0 ? [`${formatSize(status.bytes_imported)} imported`] : []),
    ...(status.results_url ? [`${formatSize(status.bytes_exported)} exported`] : []),
    ...(status.store_url ? [`${formatSize(status.bytes_in_store)} in the store`] : []),
    formatProgress(
      status.delivered_result_count - status.absent_result_count, status.result_count, status.absent_result_count, " results", "absent"),
  ];
  const otherErrors = status.errors.filter((error) => !failures.some((failure) => isErrorOf(error, failure)));
  const createGroup = (className, children) => setAttribute(createElement("div", className, ...children), "data-key", className);
  const card = createElement(
    "details", "card",
    createElement(
      "summary", "",
      createElement("h3", "", `${status.id}. ${status.name} `, createElement("span", status.state, status.state)),
      ...(status.state === "running" ? [createElement("strong", "eta", `ETA ${eta}`)] : []),
      ...facts.map((fact) => createElement("span", "muted", fact))),
    createElement(
      "table", "",
      createElement("thead", "", createElement("tr", "", ...ARRAY_TITLES.map((title) => createElement("th", "", title)))),
      createElement("tbody", "", ...status.arrays.map(createArrayRow))),
    createGroup("notes", status.notes.map((note) => createElement("p", "note", note))),
    createGroup("stragglers", listStragglers(status)),
    createGroup("failures", failures.map((failure) => createFailure(failure, status.errors.find((error) => isErrorOf(error, failure))))),
    createGroup("errors", otherErrors.map((error) => createElement("p", "error", error))),
    createGroup("omissions", listOmissions(status, taskCount, failures.filter((failure) => failure.is_final).length)));
  // A job that ends well gets a new, collapsed card.
  card.open = !["finished", "cancelled"].includes(status.state);
  return setAttribute(card, "data-key", `${status.id} ${card.open}`);
}
