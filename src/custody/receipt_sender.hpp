#pragma once

#include "custody/fetch_queue.hpp"
#include "custody/inventory_messages.hpp"
#include "custody/ledger.hpp"
#include "custody/messages.hpp"

namespace ridgecast::custody {

/// The sender of an offer.
struct Offerer {
  NodeId node{};
  bool is_custodian = false;
  std::uint64_t nonce = 0;
  bool has_certificate = false;

  auto operator<=>(const Offerer&) const = default;  // NOLINT(modernize-use-nullptr)
};

/// Signs a pole's receipts in batches, and only once all that they acknowledge is durable.
class ReceiptSender {
 public:
  ReceiptSender(const CustodyContext& context, Ledger& ledger, const FetchQueue& fetch_queue,
                std::function<bool(SegmentKey)> is_released);

  /// Schedules a receipt for `offerer`, which reports on `key` if one is given.
  void queue_receipt(const Offerer& offerer, Duration max_delay,
                     std::optional<SegmentKey> key = {});
  /// Sends what is queued for `offerer` now. An audit's batch would overflow the queue.
  void flush_receipt(const Offerer& offerer);
  /// Returns the durable part of this pole's custody of a stream, from `first` on, for one page.
  std::vector<Inventory::Run> list_held_runs(SegmentKey first) const;
  /// Returns how many layers of `key` are in this pole's custody and intact.
  unsigned count_held_layers(SegmentKey key) const;
  /// A pole that is low on battery takes only the copies that a segment needs to have three: at
  /// night, all may be low.
  bool is_refusing(const Offer::Item& item) const {
    return fetch_queue_.has_storage_failed() || (is_battery_low_ && !item.is_essential);
  }
  void set_battery_low(bool is_low) { is_battery_low_ = is_low; }
  /// Makes the nodes that count copies on this pole audit them.
  void advance_epoch() { ++epoch_; }

 private:
  struct Batch {
    std::set<SegmentKey> keys;
    TimePoint due_at = TimePoint::max();
  };

  Receipt make_receipt(const Offerer& offerer, const std::set<SegmentKey>& keys) const;
  void send_due_receipts();
  void send_receipt(const Offerer& offerer, const std::set<SegmentKey>& keys);
  void on_ledger_committed(const Offerer& offerer, Receipt receipt, TimePoint started_at,
                           const Result<>& result);

  const CustodyContext& context_;
  Ledger& ledger_;
  const FetchQueue& fetch_queue_;
  std::function<bool(SegmentKey)> is_released_;
  std::uint32_t disk_id_;
  std::uint32_t epoch_;
  /// A decaying maximum; see Receipt::sync_time.
  Duration sync_time_{};
  bool is_battery_low_ = false;
  std::map<Offerer, Batch> queue_;
  Timer timer_;
};

}  // namespace ridgecast::custody
