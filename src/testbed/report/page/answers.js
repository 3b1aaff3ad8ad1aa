/* global computeSum, createElement, formatNumber, formatPercent, getElement */

const TARGET_GOOD_RATIO = 0.99;
/** The charge to keep for a cloudy day or an aged battery. The valley map alerts below it too. */
const BATTERY_RESERVE_RATIO = 0.2;
const MAX_NAMED_POLE_COUNT = 4;
/** In ascending order of severity. Each is a class in report.css. */
const GRADES = ["passed", "warning", "failed"];

/** Rounding down keeps a ratio just below a limit from being shown as the limit. */
const formatFlooredPercent = (ratio) => formatPercent(Math.floor(ratio * 1000) / 1000, 1);

function formatNames(names) {
  const omittedCount = names.length - MAX_NAMED_POLE_COUNT;
  const text = names.slice(0, MAX_NAMED_POLE_COUNT).join(", ");
  return omittedCount > 0 ? `${text} and ${omittedCount} more` : text;
}

// Each assess function returns a `grade`, a short `answer`, `details` in sentences, and a `phrase`
// for the verdict beside the title.

function assessSessions(summary) {
  if (!summary.valid) {
    const details = [
      `The host was too small or too busy (p99 lag ${formatNumber(summary.lag_p99_ms, 1)} ms, ` +
        `longest stall ${formatNumber(summary.longest_stall_ms, 0)} ms, ` +
        `${summary.host_drop_count} frames dropped), so these figures do not describe the radio.`,
    ];
    return { grade: "failed", answer: "Not known", details, phrase: "Not valid" };
  }
  const { good_session_ratio: goodRatio, bad_session_counts: counts } = summary;
  const violationCount = computeSum(Object.values(summary.violations));
  const violationText = violationCount > 0 ? `violations: ${violationCount}` : "no violation";
  if (goodRatio === null) {
    const details = ["Nobody watched in this run."];
    return {
      grade: "failed",
      answer: "Not known",
      details,
      phrase: `No sessions · ${violationText}`,
    };
  }
  const details = [
    `${formatFlooredPercent(goodRatio)} of ${formatNumber(summary.session_count)} sessions started ` +
      `within 2 s, hardly froze and stayed within 8 s of live. The target is ${formatPercent(TARGET_GOOD_RATIO)}.`,
  ];
  if (goodRatio < TARGET_GOOD_RATIO) {
    details.push(
      `${counts.refused} were refused, ${counts.never_started} never started, ` +
        `${counts.startup} started late, ${counts.stall} froze and ${counts.delay} fell behind live.`,
    );
  }
  if (violationCount > 0) details.push(`The checker found ${violationText}; see below.`);
  const { unreachable_streams: unreachableNames, incomplete_streams: streams } = summary.planning;
  const absentNames = streams
    .filter((stream) => stream.delivered_ratio === 0 && !unreachableNames.includes(stream.name))
    .map(({ name }) => name);
  const missingCount = unreachableNames.length + absentNames.length;
  const missingText = missingCount > 0 ? `missing feeds and clips: ${missingCount} · ` : "";
  const phrase = `${missingText}${formatFlooredPercent(goodRatio)} good sessions · ${violationText}`;
  if (absentNames.length > 0)
    details.push(
      `No video of ${formatNames(absentNames)} is known to have reached a pole in time.`,
    );
  if (unreachableNames.length > 0)
    details.push(
      `No pole of the site is in range of the source of ${formatNames(unreachableNames)}.`,
    );
  const exceptions = describeExceptions(summary);
  details.push(...exceptions);
  if (goodRatio < TARGET_GOOD_RATIO || violationCount > 0 || missingCount > 0)
    return { grade: "failed", answer: "No", details, phrase };
  if (exceptions.length > 0)
    return { grade: "warning", answer: "Not shown for everyone", details, phrase };
  return { grade: "passed", answer: "Yes", details, phrase };
}

/** Returns a sentence for each part of the audience or the video that the site's ratio hides. */
function describeExceptions({ groups, planning, worst_feed_good_ratio: worstFeedRatio }) {
  const missesTarget = (ratio) => ratio !== null && ratio < TARGET_GOOD_RATIO;
  const sentences = Object.entries(groups)
    .filter(([, group]) => missesTarget(group.good_session_ratio))
    .map(
      ([name, group]) => `The group ${name} has ${formatFlooredPercent(group.good_session_ratio)}.`,
    );
  if (missesTarget(worstFeedRatio))
    sentences.push(`The worst feed has ${formatFlooredPercent(worstFeedRatio)}.`);
  const partialStreams = planning.incomplete_streams
    .filter((stream) => stream.delivered_ratio > 0)
    .map(({ name, delivered_ratio: ratio }) => `${name} (${formatFlooredPercent(ratio)})`);
  if (partialStreams.length > 0)
    sentences.push(
      `Only part of the video reached a pole in time: ${formatNames(partialStreams)}.`,
    );
  for (const name of planning.unmeasured_groups)
    sentences.push(
      `The group ${name} has no counted session; those of the last 10 s do not count.`,
    );
  return sentences;
}

function assessBatteries(batteries) {
  if (!batteries) {
    const details = ["Add a [power] table to the scenario for a forecast."];
    return { grade: "warning", answer: "Not checked", details, phrase: "batteries not checked" };
  }
  const sorted = [...batteries].sort(
    (left, right) =>
      left.min_charge_ratio - right.min_charge_ratio || left.failing_night - right.failing_night,
  );
  const describePoles = (poles, outcome) =>
    `${poles.length} of ${batteries.length} ${outcome}: ${formatNames(poles.map(({ pole }) => pole))}.`;
  const advice = "Fit larger batteries or panels.";
  const empty = sorted.filter((battery) => battery.failing_night);
  if (empty.length > 0) {
    const details = [
      describePoles(empty, `run out, from night ${empty[0].failing_night} on`),
      advice,
    ];
    return { grade: "failed", answer: "No", details, phrase: "batteries run out" };
  }
  const reserve = `a reserve of ${formatPercent(BATTERY_RESERVE_RATIO)}`;
  const lowest = `The lowest charge at any dawn is ${formatFlooredPercent(sorted[0].min_charge_ratio)}, at ${sorted[0].pole}.`;
  const low = sorted.filter((battery) => battery.min_charge_ratio < BATTERY_RESERVE_RATIO);
  if (low.length === 0)
    return { grade: "passed", answer: "Yes", details: [`All keep ${reserve}. ${lowest}`] };
  const details = [`${describePoles(low, `fall below ${reserve}`)} ${lowest}`, advice];
  return { grade: "warning", answer: "Not with a reserve", details, phrase: "no battery reserve" };
}

function assessPoles({ single_points_of_failure: points, isolated_poles: isolatedPoles }) {
  const isolatedDetails = isolatedPoles.slice(0, 1);
  if (points.length === 0) {
    const details = ["No single pole's failure cuts off a viewer, a camera or another pole."];
    if (isolatedPoles.length === 0) return { grade: "passed", answer: "None", details };
    return {
      grade: "warning",
      answer: "None, but the site has a gap",
      details: isolatedDetails,
      phrase: "isolated poles",
    };
  }
  const [worst] = points;
  const losses = [
    `sessions: ${formatNumber(worst.session_count)}`,
    `other poles: ${worst.cut_off_pole_count}`,
    `sources: ${formatNames(worst.cut_off_sources) || 0}`,
  ];
  return {
    grade: "warning",
    answer: formatNames(points.map(({ pole }) => pole)),
    details: [
      `If one of these fails, no other pole can take over all of its work. ${worst.pole} cuts off the most (${losses.join(", ")}).`,
      "Put a second pole beside each, or keep a spare ready.",
      ...isolatedDetails,
    ],
    phrase: `critical poles: ${points.length}`,
  };
}

/** Shows the three answers with which the report begins, and the verdict of the worst one. */
export function showAnswers(summary) {
  const assessments = {
    "Does it work?": assessSessions(summary),
    "Do the batteries last?": assessBatteries(summary.planning.batteries),
    "Which poles are critical?": assessPoles(summary.planning),
  };
  for (const [question, { grade, answer, details }] of Object.entries(assessments)) {
    getElement("answers").append(
      createElement(
        "section",
        { class: grade },
        createElement("h2", {}, question),
        createElement("strong", {}, answer),
        ...details.map((text) => createElement("p", {}, text)),
      ),
    );
  }
  const results = Object.values(assessments);
  const verdict = getElement("verdict");
  verdict.textContent = results.flatMap(({ phrase }) => phrase ?? []).join(" · ");
  verdict.className = GRADES[Math.max(...results.map(({ grade }) => GRADES.indexOf(grade)))];
}
