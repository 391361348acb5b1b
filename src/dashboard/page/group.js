// The members of a group, and the search for the leader's dashboard when this page's member does not lead.

const MEMBER_TITLES = ["Address", "State", "Journal position", "Dashboard"];
const PROBE_TIMEOUT_MS = 2000;

// By member address. A URL is kept while its member is unreachable.
const dashboardUrls = new Map();

// Only the leader runs a scheduler, and so only it has metrics.
const hasScheduler = (view) => view.metrics.length > 0;

const isLoopbackHost = (hostname) => /^(127\.|\[::1\])/.test(hostname);

function rememberDashboardUrls(view) {
  for (const { address, state, dashboard_url: url } of view.schedulers) {
    if (state !== "unreachable") dashboardUrls.set(address, url);
  }
}

// Returns the current view of the leader if it answers, and otherwise that of another member, if there is one.
async function searchOtherMembers(ownView) {
  const views = await Promise.all(ownView.schedulers.map(async ({ address }, index) => {
    const url = dashboardUrls.get(address);
    if (!url || index === ownView.member_index) return null;
    const view = await fetchView(url, 0, AbortSignal.timeout(PROBE_TIMEOUT_MS)).catch(() => null);
    // Members on different machines may have the same loopback URL.
    if (!view?.schedulers.length || view.member_index !== index || view.age_seconds > MAX_AGE_SECONDS) return null;
    rememberDashboardUrls(view);
    return view;
  }));
  return views.find((view) => view && hasScheduler(view)) ?? views.find(Boolean) ?? null;
}

// A dashboard on loopback needs a tunnel from the browser's machine.
function describeTunnel(address) {
  const { hostname, port } = new URL(dashboardUrls.get(address) || "about:blank");
  if (!isLoopbackHost(hostname)) return [];
  const host = address.replace(/:\d+$/, "").replace(/[[\]]/g, "");
  return [createElement("p", "", "From another machine, open a tunnel: ", createCommand(`ssh -L ${port}:${hostname}:${port} ${host}`))];
}

// Returns the class and the paragraphs of the notice below the table.
function describeGroup(members, reporter) {
  const createParagraph = (...children) => createElement("p", "", ...children);
  if (!reporter) {
    return ["note",
      createParagraph("This browser reaches no member's dashboard, but another member may lead; see ", createCommand("handoff schedulers"),
        ". This page shows the leader's dashboard as soon as it can reach it."),
      ...members.filter(({ state }) => state === "unknown").flatMap(({ address }) => describeTunnel(address))];
  }
  if (hasScheduler(reporter)) return [""];
  const leaderIndex = members.findIndex(({ state }) => state === "leader");
  if (leaderIndex < 0) {
    const isAlone = members.filter(({ state }) => state !== "unreachable").length === 1;
    const exception = isAlone ? `, unless the two that ${members[reporter.member_index].address} cannot reach are running` : "";
    return ["paused", createParagraph(`No member leads and work is paused${exception}.`)];
  }
  const { address } = members[leaderIndex];
  if (leaderIndex === reporter.member_index) return ["note", createParagraph(`${address} leads, and is restoring its jobs.`)];
  if (!dashboardUrls.get(address)) return ["note", createParagraph(`${address} leads, and has no dashboard.`)];
  return ["note", createParagraph(`${address} leads. This page shows its dashboard as soon as this browser can reach it.`),
    ...describeTunnel(address)];
}

// `reporter` is a current view of any member, or null.
function renderGroup(ownView, reporter) {
  const members = reporter?.schedulers ??
    ownView.schedulers.map(({ address }, index) => ({ address, state: index === ownView.member_index ? "unreachable" : "unknown" }));
  const rows = members.map(({ address, state, journal_position: position }, index) => {
    const url = dashboardUrls.get(address);
    const link = url ? setAttribute(setAttribute(createElement("a", "", url), "href", url + location.search), "data-key", url) : "–";
    const hasPosition = !["unreachable", "unknown"].includes(state);
    return createRow(address, MEMBER_TITLES,
      [address, createElement("span", state, state), hasPosition ? formatCount(position) : "–", index === ownView.member_index ? "this page" : link]);
  });
  patchChildren(findElement("schedulers"), rows);
  const [className, ...paragraphs] = describeGroup(members, reporter);
  findElement("group-notice").className = className;
  patchChildren(findElement("group-notice"), paragraphs);
}
