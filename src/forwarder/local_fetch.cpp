#include "forwarder/local_fetch.hpp"

#include <fmt/core.h>

#include "forwarder/part_set.hpp"
#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

LocalFetch::LocalFetch(Environment& environment, PendingTable& table, FetchRequest request,
                       Callback<Segment> on_done, const Result<>& admission)
    : environment_(environment),
      table_(table),
      stream_(std::move(request.stream)),
      segment_number_(request.segment),
      on_progress_(std::move(request.on_progress)),
      on_parts_(std::move(request.on_parts)),
      on_done_(std::move(on_done)),
      callback_timer_(environment.scheduler, [this] { run_callbacks(); }),
      retry_timer_(environment.scheduler, [this] { on_retry_timer(); }) {
  terms = {.expiry = environment.now() + std::min(request.timeout, kMaxRequestLifetime),
           .target = request.holder.value_or(NodeId{}),
           .is_urgent = request.is_urgent,
           .is_local = true,
           .is_repair = request.is_repair,
           .is_handover = request.is_handover,
           .needs_parts = on_parts_ != nullptr};
  const unsigned layer_count = std::min(request.layer_count, kMaxLayerCount);
  if (request.purpose == Purpose::playback) {
    terms.playback_layer_count = layer_count;
    terms.viewer_count = 1;
  } else {
    terms.transfer_layer_count = layer_count;
  }
  if (request.is_interactive) late_at_ = environment.now() + (terms.expiry - environment.now()) / 2;
  if (admission) {
    attach_to_entry();
  } else {
    result_ = tl::unexpected(admission.error());
    callback_timer_.start_after(0s);
  }
}

void LocalFetch::attach_to_entry() {
  const bool is_transfer = terms.viewer_count == 0;
  // Custody names its holder, and bounds its own fetches.
  const bool is_download = is_transfer && terms.target == NodeId{};
  const bool should_yield_cpu = is_download && environment_.now() < late_at_ &&
                                environment_.cpu_limits.transfer_interval > 0s;
  if (!should_yield_cpu && (!is_transfer || table_.has_room_for_transfer()) &&
      table_.is_within_share({stream_->id, segment_number_}, is_download) &&
      table_.attach_waiter(*this, stream_, segment_number_, sizeof(*this))) {
    stream_.reset();
    if (late_at_) retry_timer_.start_at(*late_at_);
  } else if (environment_.now() < late_at_) {
    return retry_timer_.start_after(kTransportTuning.selection_interval);
  } else {
    environment_.counters.increment("drop.pending_table_full");
    result_ = make_error(ErrorCode::congestion, "the pending table is full");
  }
  callback_timer_.start_after(0s);
}

void LocalFetch::on_retry_timer() {
  if (stream_) return attach_to_entry();
  if (!result_) table_.schedule_service(get_entry());
}

void LocalFetch::on_entry_updated() {
  const PendingEntry& entry = get_entry();
  // A base layer is not paced, and an urgent one would pause the viewers' enhancement layers.
  terms.is_urgent |=
      late_at_ && environment_.now() >= *late_at_ && entry.get_complete_layer_count() > 0;
  if (has_new_parts()) callback_timer_.start_no_later_than(environment_.now());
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

bool LocalFetch::has_new_parts() const {
  const PartSet* parts = get_entry().parts;
  return on_parts_ && parts != nullptr && parts->get_revision() != reported_part_revision_;
}

void LocalFetch::run_callbacks() {
  if (!result_ && has_new_parts()) {
    reported_part_revision_ = get_entry().parts->get_revision();
    on_parts_(get_entry().parts->list_parts());
  }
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
