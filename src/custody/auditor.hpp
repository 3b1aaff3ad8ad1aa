#pragma once

#include "custody/peer_table.hpp"

namespace ridgecast::custody {

/// Has a pole confirm each copy that the ledger counts on it, whenever it may have lost some: after
/// either node has restarted, or the pole has found damage.
class Auditor {
 public:
  using AuditSender = std::function<void(NodeId pole, std::vector<Offer::Item>)>;
  using SettledPredicate = std::function<bool(const Obligation&)>;

  Auditor(const CustodyContext& context, const Ledger& ledger, const PeerTable& peers,
          SettledPredicate is_settled, AuditSender send_audit);

  /// Each receipt advances its pole's audit, so the answer to a probe resumes one after a loss.
  /// Must be called before the items of `receipt` are entered in the ledger.
  void on_receipt_received(NodeId pole, const Receipt& receipt);
  bool is_auditing(NodeId pole) const;

 private:
  struct Audit {
    /// The Receipt::epoch at which the latest pass began.
    std::optional<std::uint32_t> epoch;
    /// The last key of the current batch.
    SegmentKey cursor;
    /// The items of the current batch that no receipt has covered.
    std::map<SegmentKey, Offer::Item> batch;
    TimePoint next_send_at = TimePoint::max();
  };

  void fill_batch(NodeId pole, Audit& audit) const;
  void send_due_batches();

  const CustodyContext& context_;
  const Ledger& ledger_;
  const PeerTable& peers_;
  SettledPredicate is_settled_;
  AuditSender send_audit_;
  /// Only certified poles sign receipts, so the site key bounds the size.
  std::map<NodeId, Audit> audits_;
  Timer timer_;
};

}  // namespace ridgecast::custody
