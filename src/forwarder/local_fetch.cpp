#include "forwarder/local_fetch.hpp"

#include <fmt/core.h>

namespace ridgecast {

LocalFetch::LocalFetch(Environment& environment, PendingTable& table, FetchRequest request,
                       Callback<Segment> on_done)
    : on_progress_(std::move(request.on_progress)),
      on_done_(std::move(on_done)),
      callback_timer_(environment.scheduler, [this] { run_callbacks(); }) {
  terms = {.expiry = environment.now() + std::min(request.timeout, kMaxRequestLifetime),
           .target = request.holder.value_or(NodeId{}),
           .is_urgent = request.is_urgent,
           .is_local = true};
  const unsigned layer_count = std::min(request.layer_count, kMaxLayerCount);
  if (request.purpose == Purpose::playback) {
    terms.playback_layer_count = layer_count;
    terms.viewer_count = 1;
  } else {
    terms.transfer_layer_count = layer_count;
  }
  if (!table.attach_waiter(*this, request.stream, request.segment, sizeof(*this))) {
    environment.counters.increment("drop.pending_table_full");
    result_ = make_error(ErrorCode::congestion, "the pending table is full");
  }
  callback_timer_.start_after(0s);
}

void LocalFetch::on_entry_updated() {
  const PendingEntry& entry = get_entry();
  if (entry.segment == nullptr || callback_timer_.is_running()) return;
  if (entry.segment->get_complete_layer_count() > reported_layer_count_ ||
      entry.is_satisfied(terms)) {
    callback_timer_.start_after(0s);
  }
}

void LocalFetch::on_request_failed(ErrorCode reason) {
  result_ = get_result(reason);
  detach_from_entry();
  callback_timer_.start_after(0s);
}

void LocalFetch::run_callbacks() {
  if (!result_ && get_entry().is_satisfied(terms)) {
    result_ = get_result(ErrorCode::not_found);
    detach_from_entry();
  }
  // Either callback may destroy this object.
  if (result_) return std::exchange(on_done_, {})(std::move(*result_));
  const CachedSegment* segment = get_entry().segment;
  if (segment == nullptr || segment->get_complete_layer_count() <= reported_layer_count_) return;
  reported_layer_count_ = segment->get_complete_layer_count();
  if (const auto on_progress = on_progress_)
    on_progress(segment->to_segment(reported_layer_count_));
}

Result<Segment> LocalFetch::get_result(ErrorCode reason_if_empty) const {
  const PendingEntry& entry = get_entry();
  if (reason_if_empty != ErrorCode::withdrawn &&
      (entry.is_satisfied(terms) || entry.get_complete_layer_count() > 0)) {
    return entry.segment->to_segment(get_granted_layer_count());
  }
  const std::string subject = entry.segment_number == kAnySegment
                                  ? "the newest segment"
                                  : fmt::format("segment {}", entry.segment_number);
  return make_error(reason_if_empty,
                    fmt::format("cannot fetch {} of {}: {}", subject,
                                entry.state.stream->name.to_uri(), to_string(reason_if_empty)));
}

}  // namespace ridgecast
