#pragma once

#include "forwarder/airtime_pacer.hpp"
#include "forwarder/base_rate_monitor.hpp"
#include "forwarder/standing_request_table.hpp"
#include "forwarder/unicast_delivery.hpp"

namespace ridgecast {

/// Owns the unicast deliveries of one face and orders them: by layer, the base layer by deadline,
/// and each enhancement layer by viewers.
class UnicastQueue final : public TrafficSource {
 public:
  /// `max_kbps` limits what a phone shares. See Tuning for `layer_interval`. `flows` keeps what is
  /// measured about listeners.
  UnicastQueue(Environment& environment, PendingTable& table, Face& face, double max_kbps,
               Duration layer_interval = {}, FlowTable* flows = nullptr);
  ~UnicastQueue() override { face_.remove_source(*this); }

  const Face& get_face() const { return face_; }
  StandingRequestTable& get_standing_requests() { return standing_requests_; }
  UnicastDelivery* find_delivery(LinkAddress receiver, SegmentKey key) const;
  std::size_t get_delivery_count(LinkAddress receiver) const;
  /// Returns this face's deliveries of `entry`.
  std::vector<UnicastDelivery*> list_deliveries(PendingEntry& entry) const;
  /// Returns null if the pending table is full.
  UnicastDelivery* create_delivery(LinkAddress receiver, const StreamPtr& stream,
                                   const BlockRequest& request);
  /// Erases one transfer, or one delivery that has only enhancement layers left. Returns false if
  /// there is none.
  bool try_shed_enhancement();
  void erase_delivery(UnicastDelivery& delivery);
  void send_status(UnicastDelivery& delivery);
  /// Returns true if the receiver is a phone that takes video much faster than it could play it.
  bool is_over_quota(const UnicastDelivery& delivery);
  void charge_quota(const UnicastDelivery& delivery, double segment_count);

  /// Applies the transfer share, and lowered ceilings, to the requests that were already made.
  void apply_allocation(const FlowTable& flows);
  std::vector<BaseWait> list_base_waits();
  /// Samples the backlog, and returns true if a backbone radio that also serves phones is sending
  /// their base layers very slowly; see BaseRateMonitor. Call it periodically.
  bool poll_base_slowdown();
  /// Adds the bytes that phones have asked for, and the hits among them.
  void add_usage(TransportUsage& usage) const;

  std::optional<Priority> select_batch() override;
  void send_batch(std::size_t max_frame_count) override;
  /// Records that `symbol_count` symbols for another receiver have counted for `delivery` too.
  void record_overheard(const UnicastDelivery& delivery, unsigned layer, unsigned symbol_count);

  void on_delivery_updated(UnicastDelivery& delivery);
  void on_delivery_failed(UnicastDelivery& delivery, ErrorCode reason);

 private:
  struct Batch {
    Priority priority{};
    /// Orders the batches of one priority, lowest first.
    std::pair<float, TimePoint> rank;
    UnicastDelivery* delivery = nullptr;
    unsigned layer = 0;
  };

  bool is_layer_ready(const UnicastDelivery& delivery, unsigned layer) const;
  /// Returns true if `delivery` starts a live segment on its way over the backbone's radios.
  bool is_burst_source(const UnicastDelivery& delivery) const;
  /// Returns the highest bid of the receiver of `delivery` for any segment of that stream.
  double find_highest_bid(const UnicastDelivery& delivery) const;
  /// Leaves the next two hops the time to pass on the base layer that `entry` is sending.
  void delay_next_burst(const PendingEntry& entry);
  /// Passes the selected batch to the delivery that is best addressed, of those that need it.
  void select_addressee();
  /// Returns the other deliveries whose receivers need, and will capture, the selected batch.
  std::vector<UnicastDelivery*> list_listeners() const;
  /// Returns null unless `delivery` is part of a pole's flow.
  ListenerState* find_listener_state(const UnicastDelivery& delivery) const;
  std::optional<Batch> plan_batch(UnicastDelivery& delivery, unsigned layer);
  AirtimePacer& get_pacer(const UnicastDelivery& delivery);
  TokenBucket& get_quota(LinkAddress phone) {
    return quotas_.get_bucket(static_cast<std::size_t>(phone));
  }

  Environment& environment_;
  PendingTable& table_;
  Face& face_;
  FlowTable* flows_;
  double max_kbps_;
  Duration layer_interval_;
  using Deliveries = boost::unordered_flat_map<SegmentKey, std::unique_ptr<UnicastDelivery>>;
  boost::unordered_flat_map<LinkAddress, Deliveries> deliveries_by_receiver_;
  /// The deliveries that may have something to send.
  std::vector<UnicastDelivery*> active_deliveries_;
  std::optional<Batch> selected_;
  StandingRequestTable standing_requests_;
  BaseRateMonitor base_rate_;

  /// A token stands for one segment.
  TokenBucketTable quotas_;
  AirtimePacer handover_pacer_;
  AirtimePacer clip_handover_pacer_;
  AirtimePacer transfer_pacer_;
  bool has_idle_airtime_ = false;
  std::uint64_t requested_frame_count_ = 0;
  std::uint64_t hit_frame_count_ = 0;
  std::uint64_t phone_hit_frame_count_ = 0;
};

}  // namespace ridgecast
