#pragma once

#include "base/environment.hpp"
#include "forwarder/pending_table.hpp"

namespace ridgecast {

/// A client on this node. Its callbacks run from its own timer, outside the pipeline.
class LocalFetch final : public Waiter, public Operation {
 public:
  /// If `admission` is an error, the fetch fails with it.
  LocalFetch(Environment& environment, PendingTable& table, FetchRequest request,
             Callback<Segment> on_done, const Result<>& admission = {});

  void on_entry_updated() override;
  void on_request_failed(ErrorCode reason) override;

 private:
  void attach_to_entry();
  void on_retry_timer();
  bool has_new_parts() const;
  void run_callbacks();
  Result<Segment> get_result(ErrorCode reason_if_empty) const;

  Environment& environment_;
  PendingTable& table_;
  /// Null once the fetch has a pending entry.
  StreamPtr stream_;
  SegmentNumber segment_number_;
  std::function<void(const Segment&)> on_progress_;
  std::function<void(std::vector<ReceivedPart>)> on_parts_;
  Callback<Segment> on_done_;
  unsigned reported_layer_count_ = 0;
  unsigned reported_part_revision_ = 0;
  std::optional<Result<Segment>> result_;
  Timer callback_timer_;
  /// When half of the timeout of an interactive transfer has passed.
  std::optional<TimePoint> late_at_;
  Timer retry_timer_;
};

}  // namespace ridgecast
