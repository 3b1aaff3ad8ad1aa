#pragma once

#include "forwarder/data_pipeline.hpp"
#include "forwarder/request_timer.hpp"
#include "forwarder/upstream_selector.hpp"
#include "link/link_layer.hpp"

namespace ridgecast {

/// Keeps one request outstanding for each pending entry, repeats it for what is lost, and moves it
/// when a neighbour fails.
class UpstreamRequester {
 public:
  UpstreamRequester(Environment& environment, LinkLayer& link, const ContentStore& store,
                    const BlockAssembler& assembler, UpstreamSelector& selector, bool is_phone);

  /// Sends the request for `terms`, the merged terms of an unsatisfied `entry`, if it is due.
  void update_request(PendingEntry& entry, const RequestTerms& terms);
  /// Marks the waiters of `entry` whose deadline has passed as failed.
  void expire_waiters(PendingEntry& entry);
  void cancel_request(const PendingEntry& entry);
  /// Cancels the request and any search, until the next call of update_request().
  void suspend_request(PendingEntry& entry);
  void on_status(PendingEntry& entry, Neighbor sender, const BlockStatus& status);
  void on_reception(Neighbor sender, const Reception& reception);

 private:
  struct PlaybackReception {
    Neighbor sender;
    StreamId stream;
    TimePoint received_at;
  };

  void advance_request(PendingEntry& entry, const RequestTerms& terms);
  /// Leaves a neighbour that answers the requests of `entry` but has stopped sending its data.
  void check_delivery(PendingEntry& entry);
  /// Returns true if the neighbour has the next layer of a transfer and answers, but no symbol
  /// arrives although the channel has room.
  bool is_enhancement_transfer_stuck(const PendingEntry& entry) const;
  void send_request(PendingEntry& entry, const RequestTerms& terms);
  void send_cancellation(const PendingEntry& entry);
  void change_neighbor(PendingEntry& entry, std::optional<Neighbor> neighbor);
  /// Returns how many layers of the segments before `entry` have arrived and are still admitted.
  /// Returns true if `entry` is for playback on a phone that no pole has admitted to the stream.
  bool is_new_viewer(const PendingEntry& entry) const;
  std::uint8_t count_established_layers(const PendingEntry& entry) const;
  /// Records a symbol of a layer above an incomplete one, which must therefore have lost packets.
  void on_gap_detected(PendingEntry& entry);
  /// Returns true if the neighbour of `entry` has just delivered other video for playback.
  bool is_serving_other_playback(const PendingEntry& entry) const;
  void on_refusal(PendingEntry& entry, ErrorCode reason);
  void record_reply(PendingEntry& entry);
  RequestTimer& get_timer(const PendingEntry& entry) {
    return timers_[entry.upstream.neighbor->face];
  }

  Environment& environment_;
  LinkLayer& link_;
  const ContentStore& store_;
  const BlockAssembler& assembler_;
  UpstreamSelector& selector_;
  /// After a refusal, a phone sends no request for a new viewer until this time.
  TimePoint next_admission_at_;
  std::optional<PlaybackReception> last_playback_;
  bool is_phone_;
  /// By face.
  std::vector<TimePoint> last_symbol_times_;
  std::vector<RequestTimer> timers_;  ///< By face.
};

}  // namespace ridgecast
