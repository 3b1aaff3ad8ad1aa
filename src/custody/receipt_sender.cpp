#include "custody/receipt_sender.hpp"

#include "base/storage_codec.hpp"

namespace ridgecast::custody {
namespace {

constexpr std::string_view kDiskIdKey = "disk-id/1";
constexpr std::size_t kMaxQueuedReceiptCount = 64;

std::uint32_t load_or_create_disk_id(Environment& environment) {
  if (const auto value = environment.storage.read_value(kDiskIdKey)) {
    ByteReader reader = decode_checked_value(*value);
    const auto disk_id = reader.read_integer<std::uint32_t>();
    if (reader.is_complete()) return disk_id;
  }
  const auto disk_id = static_cast<std::uint32_t>(environment.random.draw_bits());
  Bytes body;
  ByteWriter(body).write_integer(disk_id);
  environment.storage.write_value(kDiskIdKey, encode_checked_value(std::move(body)));
  // After a failure, the next start draws another, and the other custodians confirm their copies.
  environment.storage.sync_writes([](const Result<>&) {});
  return disk_id;
}

}  // namespace

ReceiptSender::ReceiptSender(const CustodyContext& context, Ledger& ledger,
                             const FetchQueue& fetch_queue)
    : context_(context),
      ledger_(ledger),
      fetch_queue_(fetch_queue),
      disk_id_(load_or_create_disk_id(context.environment)),
      timer_(context.environment.scheduler, [this] { send_receipts(); }) {}

void ReceiptSender::queue_receipt(const Offerer& offerer, Duration max_delay,
                                  std::optional<SegmentNumber> segment) {
  if (queue_.size() == kMaxQueuedReceiptCount && !queue_.contains(offerer)) {
    return context_.environment.counters.increment("drop.custody_receipt_queue_full");
  }
  auto& segments = queue_[offerer];
  if (segment && segments.size() < kMaxSegmentsPerMessage) segments.insert(*segment);
  timer_.start_no_later_than(context_.environment.now() + max_delay);
}

unsigned ReceiptSender::count_held_layers(SegmentKey key) const {
  const Obligation* obligation = ledger_.find_obligation(key);
  if (!obligation) return 0;
  return std::min<unsigned>(obligation->layer_count,
                            context_.store.get_layer_count(obligation->stored_key));
}

Receipt ReceiptSender::make_receipt(const Offerer& offerer,
                                    const std::set<SegmentNumber>& segments) const {
  Receipt receipt{offerer.nonce, disk_id_, is_refusing(offerer), is_battery_low_, offerer.stream};
  receipt.omits_certificate = offerer.has_certificate;
  for (const SegmentNumber segment : segments) {
    const std::uint8_t layer_count = count_held_layers({offerer.stream, segment});
    receipt.items.push_back({segment, layer_count});
  }
  return receipt;
}

void ReceiptSender::send_receipts() {
  std::map<Offerer, Receipt> receipts;
  for (const auto& [offerer, segments] : queue_) {
    receipts[offerer] = make_receipt(offerer, segments);
  }
  queue_.clear();
  ledger_.commit_changes([this, receipts = std::move(receipts)](const Result<>& result) mutable {
    for (auto& [offerer, receipt] : receipts) {
      if (!result) {
        receipt.items.clear();
        receipt.is_refusing = true;
      }
      context_.environment.counters.increment("custody.receipts");
      const auto port = offerer.is_custodian ? DatagramPort::custodian : DatagramPort::publisher;
      context_.router.send_datagram(offerer.node, port, sign_receipt(receipt, context_.identity));
    }
  });
}

}  // namespace ridgecast::custody
