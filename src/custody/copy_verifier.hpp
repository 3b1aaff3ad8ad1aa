#pragma once

#include <deque>

#include "custody/receipt_sender.hpp"

namespace ridgecast::custody {

/// Reads and verifies a copy before a receipt confirms it to a pole that will release its own.
class CopyVerifier {
 public:
  CopyVerifier(const CustodyContext& context, Ledger& ledger, ReceiptSender& receipts);

  void confirm_copy(const Offerer& offerer, SegmentKey key);

 private:
  void prefetch_next_copy();
  void verify_next_copy();

  const CustodyContext& context_;
  Ledger& ledger_;
  ReceiptSender& receipts_;
  std::deque<std::pair<Offerer, SegmentKey>> requests_;
  OperationHandle prefetch_;
  Timer timer_;
};

}  // namespace ridgecast::custody
