#pragma once

#include "forwarder/unicast_delivery.hpp"

namespace ridgecast {

/// Owns the unicast deliveries of one face and orders them: by layer, the base layer by deadline,
/// and each enhancement layer by viewers.
class UnicastSender final : public TrafficSource {
 public:
  UnicastSender(ForwarderContext& context, PendingTable& table, Face& face,
                LayerAdmission& admission);
  ~UnicastSender() override { face_.remove_source(*this); }

  Face& get_face() const { return face_; }
  /// Returns true if the receiver is a phone that takes base layers too fast.
  bool is_over_quota(const UnicastDelivery& delivery);
  UnicastDelivery* find_delivery(LinkAddress receiver, SegmentKey key) const;
  std::size_t get_delivery_count(LinkAddress receiver) const;
  std::size_t get_active_count() const { return active_deliveries_.size(); }
  /// Returns this face's deliveries of `entry`.
  std::vector<UnicastDelivery*> list_deliveries(PendingEntry& entry) const;
  /// Returns null if the pending table is full.
  UnicastDelivery* create_delivery(LinkAddress receiver, const StreamPtr& stream,
                                   const BlockRequest& request);
  /// Erases one delivery that has only enhancement layers left. Returns false if there is none.
  bool try_shed_enhancement();
  void erase_delivery(UnicastDelivery& delivery);
  void send_status(UnicastDelivery& delivery);

  /// Applies lowered ceilings to the requests that poles have already made.
  void trim_deliveries();
  bool has_transfer_backlog() const;

  std::optional<Priority> select_batch() override;
  void send_batch(std::size_t max_frame_count) override;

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

  bool can_cut_through(const UnicastDelivery& delivery) const;
  std::optional<Batch> plan_batch(UnicastDelivery& delivery, unsigned layer);
  TimePoint get_next_transfer_time() const;
  /// Returns true if a long wait of `layer` means that enhancement layers must give way.
  bool is_delay_critical(const UnicastDelivery& delivery, unsigned layer) const;
  TokenBucket& get_base_quota(LinkAddress phone) {
    return base_quotas_.get_bucket(static_cast<std::size_t>(phone));
  }

  ForwarderContext& context_;
  PendingTable& table_;
  Face& face_;
  LayerAdmission& admission_;
  using Deliveries = boost::unordered_flat_map<SegmentKey, std::unique_ptr<UnicastDelivery>>;
  boost::unordered_flat_map<LinkAddress, Deliveries> deliveries_by_receiver_;
  /// The deliveries that may have something to send.
  std::vector<UnicastDelivery*> active_deliveries_;
  std::optional<Batch> selected_;

  /// A token stands for the base layer of one segment.
  TokenBucketTable base_quotas_;
  /// The paced start and the airtime of the latest batch. The pause after it follows the current
  /// share.
  TimePoint last_transfer_at_;
  double last_transfer_seconds_ = 0;
  TimePoint next_sharing_at_;
};

}  // namespace ridgecast
