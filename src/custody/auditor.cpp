#include "custody/auditor.hpp"

namespace ridgecast::custody {
namespace {

/// About 10 datagrams each way, or 1% of the frames that the route carries in an offer interval.
constexpr std::size_t kAuditBatchSize = 2048;
constexpr Duration kMinAuditInterval = 500ms;

}  // namespace

Auditor::Auditor(const CustodyContext& context, const Ledger& ledger, const PeerTable& peers,
                 SettledPredicate is_settled, AuditSender send_audit)
    : context_(context),
      ledger_(ledger),
      peers_(peers),
      is_settled_(std::move(is_settled)),
      send_audit_(std::move(send_audit)),
      timer_(context.environment.scheduler, [this] { send_due_batches(); }) {}

void Auditor::on_receipt_received(NodeId pole, const Receipt& receipt) {
  Audit& audit = audits_[pole];
  if (!audit.batch.empty()) {
    for (const Receipt::Item& item : receipt.items) audit.batch.erase(item.key);
    if (audit.batch.empty()) fill_batch(pole, audit);
  }
  // A pass ends before the next begins, so frequent restarts cannot starve the last keys.
  if (audit.batch.empty() && audit.epoch != receipt.epoch) {
    audit = {.epoch = receipt.epoch, .next_send_at = context_.environment.now()};
    fill_batch(pole, audit);
  }
  if (audit.batch.empty()) return;
  const Duration interval = std::max(kMinAuditInterval, peers_.get_offer_interval(pole, 0s));
  audit.next_send_at = std::min(audit.next_send_at, context_.environment.now() + interval);
  timer_.start_no_later_than(audit.next_send_at);
}

bool Auditor::is_auditing(NodeId pole) const {
  const auto found = audits_.find(pole);
  return found != audits_.end() && !found->second.batch.empty();
}

void Auditor::fill_batch(NodeId pole, Audit& audit) const {
  const auto& obligations = ledger_.get_obligations();
  for (auto next = obligations.upper_bound(audit.cursor);
       next != obligations.end() && audit.batch.size() < kAuditBatchSize; ++next) {
    Offer::Item item{audit.cursor = next->first};
    for (const Copy& copy : next->second.copies) {
      const unsigned layer_count = peers_.count_valid_layers(next->second, copy);
      if (copy.pole == pole) {
        // A copy that no longer counts, and has been replaced, need not be restored.
        item.layer_count = layer_count > 0 || !is_settled_(next->second) ? copy.layer_count : 0;
      } else if (layer_count > 0 && item.other_custodians.size() < kMaxOtherCustodianCount) {
        item.other_custodians.push_back(copy.pole);
      }
    }
    std::ranges::sort(item.other_custodians);
    if (item.layer_count > 0) audit.batch.emplace(audit.cursor, std::move(item));
  }
}

void Auditor::send_due_batches() {
  for (auto& [pole, audit] : audits_) {
    if (audit.batch.empty() || audit.next_send_at == TimePoint::max()) continue;
    if (audit.next_send_at > context_.environment.now()) {
      timer_.start_no_later_than(audit.next_send_at);
      continue;
    }
    audit.next_send_at = TimePoint::max();
    std::vector<Offer::Item> items;
    items.reserve(audit.batch.size());
    for (const auto& [key, item] : audit.batch) items.push_back(item);
    send_audit_(pole, std::move(items));
  }
}

}  // namespace ridgecast::custody
