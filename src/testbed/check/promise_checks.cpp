#include "testbed/check/promise_checks.hpp"

#include <set>

namespace ridgecast::testbed {
namespace {

constexpr Duration kMaxDeadline = 10s;
constexpr Duration kDeadlineTolerance = 100ms;
constexpr std::size_t kMaxBytesPerPendingEntry = 512;

/// The latest attempt to fetch one segment in the custody audit.
struct AuditAttempt {
  const Event* start = nullptr;
  Duration end_time = kNever;
  unsigned verified_layer_count = 0;
  std::string error = "no result";
};

/// `end_time` is when the request of `start` ended or, if it never did, when its node stopped.
void check_request_end(const RunIndex& run, const Event& start, Duration end_time,
                       Violations& violations) {
  const auto& request = std::get<RequestStarted>(start.data);
  const Duration limit = std::max(request.deadline, start.time) + kDeadlineTolerance;
  if (end_time <= limit || !run.site.is_running(start.node, {start.time, limit})) return;
  violations.add_violation(Promise::deadline, start,
                           "request {} was pending {:.3f} s after its deadline", request.request,
                           to_seconds(end_time - request.deadline));
}

}  // namespace

void check_sent_data(const RunIndex& run, Violations& violations) {
  run.history.visit_events<AlteredDataSent>([&](const Event& event, const AlteredDataSent& sent) {
    if (run.site.has_fault(event.node, {event.time, event.time}, FaultAction::corrupt)) return;
    violations.add_violation(Promise::integrity, event, "sent wrong bytes as {}", sent.name);
  });
  run.history.visit_events<PartPublished>([&](const Event& event, const PartPublished& part) {
    if (run.log.find_part(part)->digests == part.digests) return;
    violations.add_violation(Promise::integrity, event, "signed other bytes as part {} of {}",
                             part.index, describe_segment(run, part));
  });
}

void check_custody(const RunIndex& run, Violations& violations) {
  std::map<SegmentReference, AuditAttempt> attempts;
  for (const Event& event : run.history.events) {
    if (const auto* started = std::get_if<AuditFetchStarted>(&event.data)) {
      attempts[*started] = {&event};
    } else if (const auto* ended = std::get_if<AuditFetchEnded>(&event.data)) {
      attempts[*ended] = {attempts[*ended].start, event.time,
                          verify_arrival(run, event, *ended, ended->digests, violations),
                          ended->error.empty() ? "incomplete" : ended->error};
    }
  }
  for (const auto& [reference, attempt] : attempts) {
    const PublishedSegment* segment = run.log.find_segment(reference);
    if (attempt.start == nullptr || segment == nullptr) continue;
    const Event& start = *attempt.start;
    const unsigned requested_count = std::get<AuditFetchStarted>(start.data).layer_count;
    if (attempt.verified_layer_count >= requested_count) continue;
    const Interval period{start.time, std::min(attempt.end_time, start.time + 2 * kMaxDeadline)};
    const std::vector<NodeIndex> relays = run.site.list_reachable_relays(
        start.node, {period.start - kCustodyReachableTime, period.end}, kCustodyMaxLoss);
    if (attempt.verified_layer_count >= segment->count_promised_layers(relays, run.site, period))
      continue;
    violations.add_violation(Promise::custody, start,
                             "fetched {} of {} acknowledged layers of {}: {}",
                             attempt.verified_layer_count, requested_count,
                             describe_segment(run, reference), attempt.error);
  }
}

void check_deadlines(const RunIndex& run, Violations& violations) {
  std::map<std::pair<NodeIndex, std::uint64_t>, const Event*> pending;
  const auto end_request = [&](const Event& event, std::uint64_t request) {
    const auto entry = pending.extract({event.node, request});
    if (entry) check_request_end(run, *entry.mapped(), event.time, violations);
  };
  for (const Event& event : run.history.events) {
    if (const auto* ended = std::get_if<RequestEnded>(&event.data))
      end_request(event, ended->request);
    const auto* started = std::get_if<RequestStarted>(&event.data);
    if (started == nullptr) continue;
    end_request(event, started->request);  // A restarted node reuses request numbers.
    pending[{event.node, started->request}] = &event;
    if (started->deadline - event.time > kMaxDeadline) {
      violations.add_violation(Promise::deadline, event, "request {} has a deadline of {:.3f} s",
                               started->request, to_seconds(started->deadline - event.time));
    }
  }
  for (const auto& [key, start] : pending) {
    const Duration audit_end =
        run.plan.nodes[start->node].is_relay() ? run.history.events.back().time : 0s;
    check_request_end(run, *start, std::max(run.settings.duration, audit_end), violations);
  }
}

void check_pending_caps(const RunIndex& run, Violations& violations) {
  const std::size_t limit = run.settings.pending_limit;
  std::set<NodeIndex> violators;
  run.history.visit_events<UsageSample>([&](const Event& event, const UsageSample& sample) {
    const bool is_over_cap = sample.pending_peak_count > limit ||
                             sample.pending_peak_bytes > limit * kMaxBytesPerPendingEntry;
    if (!is_over_cap || !violators.insert(event.node).second) return;
    violations.add_violation(Promise::pending_cap, event,
                             "held {} pending entries in {} bytes with pending_limit = {}",
                             sample.pending_peak_count, sample.pending_peak_bytes, limit);
  });
}

}  // namespace ridgecast::testbed
