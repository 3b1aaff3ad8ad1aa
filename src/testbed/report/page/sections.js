/* global PHONE_STATES, computeSum, createElement, createHistogram, createLegend, createNote,
   createPanel, createStackedChart, createTable, formatNumber, formatPercent, formatPosition,
   getElement, getPhoneState, showAnswers, showMap */

const data = JSON.parse(getElement("data").textContent);
const { summary } = data;

const MAX_ROW_COUNT = 8;

const formatSeconds = (seconds) => formatNumber(seconds, 2, " s");
const formatRate = (kbps) => formatNumber(kbps, 0, " kbps");

/** Returns the items with the highest positive scores, highest first. */
const selectWorst = (items, getScore) =>
  items
    .filter((item) => getScore(item) > 0)
    .sort((left, right) => getScore(right) - getScore(left))
    .slice(0, MAX_ROW_COUNT);

function showHeader() {
  document.title = `${summary.scenario} · ${document.title}`;
  getElement("title").textContent = summary.scenario;
  getElement("subtitle").textContent = [
    summary.driver,
    `${summary.profile} profile`,
    `strategy ${summary.strategy}`,
    `seed ${summary.seed}`,
    formatSeconds(summary.duration_s),
    `${formatNumber(summary.node_count)} nodes`,
    `${formatNumber(summary.session_count)} sessions`,
  ].join(" · ");
  const problems = summary.violation_examples.map(
    (example) =>
      `${example.promise} at ${formatSeconds(example.time_s)}: ${example.node} ${example.description}`,
  );
  getElement("problems").append(...problems.map((text) => createElement("li", {}, text)));
}

function showHeadline() {
  const formatRatio = (ratio) => formatPercent(ratio, 2);
  const cards = [
    [
      "Good sessions",
      formatRatio,
      summary.good_session_ratio,
      "worst feed",
      summary.worst_feed_good_ratio,
    ],
    [
      "Mean played rate",
      formatRate,
      summary.played_kbps.mean,
      "worst feed",
      summary.worst_feed_kbps,
    ],
    ["Median startup", formatSeconds, summary.startup_s.p50, "p99", summary.startup_s.p99],
    ["Mean stall ratio", formatRatio, summary.stall_ratio.mean, "p99", summary.stall_ratio.p99],
    ["Median live delay", formatSeconds, summary.live_delay_s.p50, "p99", summary.live_delay_s.p99],
    [
      "Base in custody",
      formatRatio,
      summary.custody_ack_ratio.base,
      "all layers",
      summary.custody_ack_ratio.all,
    ],
  ];
  for (const [label, formatValue, value, detailLabel, detailValue] of cards) {
    const figure = createElement("strong", {}, formatValue(value));
    const detail = createNote(`${detailLabel} ${formatValue(detailValue)}`);
    getElement("headline").append(createElement("div", {}, createNote(label), figure, detail));
  }
}

/** Returns, for each state, idle first, the count of `phones` in it at each step. */
function countStates(phones) {
  const series = PHONE_STATES.filter(({ code }) => !(Number(code) > data.layer_count)).map(
    (state) => ({ ...state, values: new Array(data.step_count).fill(0) }),
  );
  const counts = new Map(series.map(({ code, values }) => [code, values]));
  for (const phone of phones) {
    for (let step = 0; step < data.step_count; step += 1)
      counts.get(getPhoneState(phone, step))[step] += 1;
  }
  return series;
}

const createViewerChart = (stateSeries) =>
  createStackedChart(stateSeries.slice(1), summary.duration_s, 290);

function showGroups() {
  data.groups.forEach((name, index) => {
    const metrics = summary.groups[name];
    if (metrics.session_count === 0) return;
    const note = createNote(
      `${formatPercent(metrics.good_session_ratio, 1)} of ${formatNumber(metrics.session_count)} good · ` +
        formatRate(metrics.played_kbps.mean),
    );
    const stateSeries = countStates(data.phones.filter((phone) => phone.group === index));
    getElement("groups").append(createPanel(name, note, createViewerChart(stateSeries)));
  });
}

function showDistributions() {
  const startups = createHistogram(data.startups_s, {
    limits: [0.1, 0.25, 0.5, 1, 1.5, 2, 3, 5, 10],
    goodLimit: 2,
    formatLimit: formatSeconds,
  });
  const stalls = createHistogram(data.stall_ratios, {
    limits: [0, 0.001, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5],
    goodLimit: 0.01,
    formatLimit: (ratio) => formatPercent(ratio, 1),
  });
  getElement("distributions").append(
    createPanel("Sessions by startup time", startups),
    createPanel("Sessions by stall ratio", stalls),
  );
}

function createAirtimePanel(title, secondsByClass) {
  const total = computeSum(secondsByClass.flat());
  const series = secondsByClass.map((seconds, index) => ({
    label: `${["Base", "Enhancement", "Requests", "Control"][index]} ${formatPercent(total && computeSum(seconds) / total, 1)}`,
    color: ["#13795b", "#7cc7a4", "#f5a54a", "#7a8794"][index],
    values: seconds.map((value) => value / data.step_s),
  }));
  return createPanel(
    `${title}: ${formatNumber(total, 1)} s`,
    createLegend(series),
    createStackedChart(series, summary.duration_s, 560),
  );
}

/** Returns a panel for each radio that transmitted, with the airtime around its busiest pole. */
function createAccountPanels() {
  const formatKey = (key) => key[0].toUpperCase() + key.slice(1).replace("_", " ");
  const accounts = Object.entries(summary.airtime_account).filter(([, account]) => account);
  return accounts.map(([radio, { busiest_pole: pole, busiest_share: shares }]) => {
    const costColumns = Object.keys(shares.all).map((cost) => [
      formatKey(cost),
      (use) => formatPercent(shares[use][cost], 1),
    ]);
    const table = createTable(Object.keys(shares), {
      Use: formatKey,
      ...Object.fromEntries(costColumns),
    });
    return createPanel(`${formatKey(radio)} channel around ${pole}`, table);
  });
}

function createPoleTable(getScore, columns) {
  return createTable(selectWorst(data.stations, getScore), {
    Name: (station) => station.label,
    Position: (station) => formatPosition(station.position),
    ...columns,
    "Peak viewers": (station) => formatNumber(Math.max(...station.viewer_counts)),
  });
}

function createBusyTable(radio) {
  const getMeanBusy = (pole) => computeSum(pole[radio].busy_percents) / data.step_count / 100;
  return createPoleTable(getMeanBusy, {
    "Mean busy": (pole) => formatPercent(getMeanBusy(pole)),
    "Peak busy": (pole) => `${Math.max(...pole[radio].busy_percents)}%`,
    Collisions: (pole) => formatPercent(pole[radio].collision_ratio),
  });
}

function showBottlenecks() {
  const freezes = createPoleTable((pole) => pole.frozen_s, {
    "Viewer-seconds with a freeze": (pole) => formatNumber(pole.frozen_s),
  });
  getElement("bottlenecks").append(
    createPanel("Busiest backbone radios", createBusyTable("backbone")),
    createPanel("Busiest access radios", createBusyTable("access")),
    createPanel("Poles whose viewers froze most", freezes),
    createPanel(
      "Out of the backbone's range",
      createPoleTable((station) => station.is_disconnected),
    ),
  );
}

function showCoverage() {
  const holes = createTable(
    selectWorst(data.coverage_holes, (hole) => hole.phone_s),
    {
      "Nearest pole": (hole) => hole.nearest_pole,
      Centre: (hole) => formatPosition(hole.center),
      Cause: (hole) => (hole.is_caused_by_fault ? "fault" : "out of range"),
      Phones: (hole) => formatNumber(hole.phone_count),
      "Phone-seconds": (hole) => formatNumber(hole.phone_s),
    },
  );
  const formatTime = (microseconds) =>
    microseconds > summary.duration_s * 1e6 ? "end" : formatSeconds(microseconds / 1e6);
  const faults = createTable(data.faults, {
    Action: (fault) => fault.action,
    From: (fault) => formatTime(fault.period.start),
    Until: (fault) => formatTime(fault.period.end),
    Targets: (fault) => formatNumber(fault.targets.length),
    "Jam achieved": (fault) => {
      const jam = summary.jams.find((entry) => data.faults[entry.fault] === fault);
      return jam
        ? `backbone ${formatPercent(jam.backbone_share)}, access ${formatPercent(jam.access_share)}`
        : "";
    },
  });
  getElement("coverage").append(
    createPanel("Where phones had no pole", holes),
    createPanel("Injected faults", faults),
  );
}

/** Shows the first items, and the others on request. */
function createFoldedTable(items, columns) {
  const table = createTable(items.slice(0, MAX_ROW_COUNT), columns);
  if (items.length <= MAX_ROW_COUNT) return table;
  const heading = createElement("summary", {}, `${items.length - MAX_ROW_COUNT} more`);
  const rest = createTable(items.slice(MAX_ROW_COUNT), columns);
  return createElement("div", {}, table, createElement("details", {}, heading, rest));
}

function createBatteryPanel(batteries) {
  if (!batteries) {
    return createPanel(
      "Batteries",
      createNote("Add a [power] table to the scenario for a forecast."),
    );
  }
  const failingCount = batteries.filter((battery) => battery.failing_night).length;
  const table = createFoldedTable(batteries, {
    Pole: (battery) => battery.pole,
    "Under load": (battery) => formatNumber(battery.load_w, 1, " W"),
    "One night": (battery) => formatNumber(battery.night_wh, 0, " Wh"),
    ...(batteries.some((battery) => battery.saved_wh > 0) && {
      "Sleep saves": (battery) => formatNumber(battery.saved_wh, 0, " Wh"),
    }),
    "Lowest charge": ({ failing_night: night, min_charge_ratio: ratio }) =>
      night ? `empty in night ${night}` : formatPercent(ratio),
  });
  return createPanel(`Batteries: ${failingCount} of ${batteries.length} run out`, table);
}

function showPlanning({
  batteries,
  isolated_poles: isolatedPoles,
  single_points_of_failure: failurePoints,
  next_pole: suggestions,
}) {
  const formatOffset = ({ x, y }) =>
    `${formatNumber(Math.abs(x))} m ${x < 0 ? "W" : "E"}, ${formatNumber(Math.abs(y))} m ${y < 0 ? "S" : "N"}`;
  const suggestionTable = createTable(suggestions, {
    For: (item) => item.benefit,
    Location: (item) => `${formatOffset(item.offset)} of ${item.nearest_pole}`,
    Position: ({ position, latitude, longitude }) =>
      latitude === null
        ? formatPosition(position)
        : `${latitude.toFixed(6)}, ${longitude.toFixed(6)}`,
    "Sessions helped": (item) => formatNumber(item.session_count),
  });
  const failureTable = createFoldedTable(failurePoints, {
    Pole: (point) => point.pole,
    Sessions: (point) => formatNumber(point.session_count),
    Poles: (point) => formatNumber(point.cut_off_pole_count),
    Sources: (point) => point.cut_off_sources.join(", "),
  });
  if (isolatedPoles.length > 0) {
    const isolatedTable = createFoldedTable(isolatedPoles, { Gap: (description) => description });
    getElement("planning").append(createPanel("Poles with no link to the site", isolatedTable));
  }
  getElement("planning").append(
    createPanel("Where one more pole helps most", suggestionTable),
    createPanel("Single points of failure, and what they cut off", failureTable),
    createBatteryPanel(batteries),
  );
}

const siteStates = countStates(data.phones);
showHeader();
showAnswers(summary);
showHeadline();
showGroups();
showDistributions();
showBottlenecks();
showCoverage();
showPlanning(summary.planning);
getElement("overview").append(createPanel("All viewers", createViewerChart(siteStates)));
getElement("group-legend").append(createLegend(siteStates.slice(1)));
getElement("airtime").append(
  createAirtimePanel("Backbone", data.backbone_airtime),
  createAirtimePanel("Access", data.access_airtime),
);
getElement("accounts").append(...createAccountPanels());
getElement("metrics").textContent = JSON.stringify(summary, null, 2);
showMap(data, siteStates);
