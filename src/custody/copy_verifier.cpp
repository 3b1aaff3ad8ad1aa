#include "custody/copy_verifier.hpp"

namespace ridgecast::custody {
namespace {

/// About as many as a slow disk reads before their attempts time out.
constexpr std::size_t kMaxVerificationCount = 64;
constexpr Duration kVerifiedReceiptDelay = 500ms;

}  // namespace

CopyVerifier::CopyVerifier(const CustodyContext& context, Ledger& ledger, ReceiptSender& receipts)
    : context_(context),
      ledger_(ledger),
      receipts_(receipts),
      timer_(context.environment.scheduler, [this] { prefetch_next_copy(); }) {}

void CopyVerifier::confirm_copy(const Offerer& offerer, SegmentKey key) {
  if (requests_.size() == kMaxVerificationCount)
    return context_.environment.counters.increment("drop.custody_queue_full");
  if (requests_.empty()) timer_.start_after(0s);
  requests_.emplace_back(offerer, key);
}

void CopyVerifier::prefetch_next_copy() {
  if (const Obligation* obligation = ledger_.find_obligation(requests_.front().second)) {
    prefetch_ = context_.store.prefetch_segment(obligation->stored_key, obligation->layer_count,
                                                [this] { verify_next_copy(); });
  }
  if (!prefetch_) verify_next_copy();
}

void CopyVerifier::verify_next_copy() {
  const OperationHandle prefetch = std::move(prefetch_);
  const auto [offerer, key] = requests_.front();
  requests_.pop_front();
  if (!requests_.empty()) timer_.start_after(0s);
  if (const unsigned layer_count = receipts_.count_held_layers(key); layer_count > 0) {
    const SegmentKey stored_key = ledger_.find_obligation(key)->stored_key;
    const auto stream = context_.directory.find_stored_stream(stored_key.stream);
    if (!stream) return;
    // The store drops a damaged layer, so the receipt then omits it.
    context_.store.verify_segment(**stream, stored_key.segment, layer_count);
  }
  receipts_.queue_receipt(offerer, kVerifiedReceiptDelay, key);
}

}  // namespace ridgecast::custody
