#include "custody/receipt_sender.hpp"

#include "base/storage_codec.hpp"

namespace ridgecast::custody {
namespace {

constexpr std::string_view kDiskIdKey = "disk-id/1";
constexpr std::size_t kMaxOffererCount = 64;
constexpr std::size_t kMaxKeysPerOfferer = 256;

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
                             const FetchQueue& fetch_queue,
                             std::function<bool(SegmentKey)> is_released)
    : context_(context),
      ledger_(ledger),
      fetch_queue_(fetch_queue),
      is_released_(std::move(is_released)),
      disk_id_(load_or_create_disk_id(context.environment)),
      epoch_(context.environment.random.draw_bits()),
      timer_(context.environment.scheduler, [this] { send_due_receipts(); }) {}

void ReceiptSender::queue_receipt(const Offerer& offerer, Duration max_delay,
                                  std::optional<SegmentKey> key) {
  if (queue_.size() == kMaxOffererCount && !queue_.contains(offerer)) {
    return context_.environment.counters.increment("drop.custody_receipt_queue_full");
  }
  Batch& batch = queue_[offerer];
  if (key) batch.keys.insert(*key);
  if (batch.keys.size() > kMaxKeysPerOfferer) {
    context_.environment.counters.increment("drop.custody_receipt_queue_full");
    batch.keys.erase(
        std::ranges::min(batch.keys, {}, std::bind_front(&ReceiptSender::count_held_layers, this)));
  }
  batch.due_at = std::min(batch.due_at, context_.environment.now() + max_delay);
  timer_.start_no_later_than(batch.due_at);
}

void ReceiptSender::flush_receipt(const Offerer& offerer) {
  if (const auto node = queue_.extract(offerer)) send_receipt(offerer, node.mapped().keys);
}

std::vector<Inventory::Run> ReceiptSender::list_held_runs(SegmentKey first) const {
  std::vector<Inventory::Run> runs;
  const auto& obligations = ledger_.get_obligations();
  for (auto next = obligations.lower_bound(first);
       next != obligations.end() && next->first.stream == first.stream; ++next) {
    const SegmentNumber segment = next->first.segment;
    const unsigned layer_count =
        std::min<unsigned>(count_held_layers(next->first), next->second.durable_layer_count);
    if (runs.empty() || runs.back().get_end() != segment ||
        runs.back().layer_count != layer_count) {
      if (runs.size() == kMaxRunsPerPage) break;
      runs.push_back({segment, 0, layer_count});
    }
    ++runs.back().count;
  }
  return runs;
}

unsigned ReceiptSender::count_held_layers(SegmentKey key) const {
  const Obligation* obligation = ledger_.find_obligation(key);
  if (!obligation) return 0;
  return std::min<unsigned>(obligation->layer_count,
                            context_.store.get_layer_count(obligation->stored_key));
}

Receipt ReceiptSender::make_receipt(const Offerer& offerer,
                                    const std::set<SegmentKey>& keys) const {
  Receipt receipt{offerer.nonce, disk_id_, fetch_queue_.has_storage_failed(), is_battery_low_};
  receipt.omits_certificate = offerer.has_certificate;
  receipt.epoch = epoch_;
  for (const SegmentKey key : keys) {
    receipt.items.push_back(
        {key, static_cast<std::uint8_t>(count_held_layers(key)), is_released_(key)});
  }
  return receipt;
}

void ReceiptSender::send_due_receipts() {
  const TimePoint now = context_.environment.now();
  for (const auto& [offerer, batch] : queue_) {
    if (batch.due_at > now) {
      timer_.start_no_later_than(batch.due_at);
    } else {
      send_receipt(offerer, batch.keys);
    }
  }
  std::erase_if(queue_, [&](const auto& item) { return item.second.due_at <= now; });
}

void ReceiptSender::send_receipt(const Offerer& offerer, const std::set<SegmentKey>& keys) {
  for (const SegmentKey key : keys) {
    Obligation* obligation = ledger_.find_obligation(key);
    if (offerer.is_custodian || !obligation || !obligation->is_releasable) continue;
    obligation->is_releasable = false;
    // No receipt may list it unless this change is durable.
    obligation->durable_layer_count = 0;
    ledger_.mark_changed(key);
  }
  ledger_.commit_changes(std::bind_front(&ReceiptSender::on_ledger_committed, this, offerer,
                                         make_receipt(offerer, keys), context_.environment.now()));
}

void ReceiptSender::on_ledger_committed(const Offerer& offerer, Receipt receipt,
                                        TimePoint started_at, const Result<>& result) {
  sync_time_ = std::max(sync_time_ - sync_time_ / 32, context_.environment.now() - started_at);
  receipt.sync_time = std::chrono::floor<SyncTime>(std::min<Duration>(sync_time_, SyncTime::max()));
  if (!result) {
    // Omitting an item would leave a lost copy counted.
    for (Receipt::Item& item : receipt.items) {
      const Obligation* obligation = ledger_.find_obligation(item.key);
      item.layer_count =
          obligation ? std::min(item.layer_count, obligation->durable_layer_count) : 0;
    }
    receipt.is_refusing = true;
  }
  const auto port = offerer.is_custodian ? DatagramPort::custodian : DatagramPort::publisher;
  for (const Receipt& part : split_receipt(std::move(receipt))) {
    context_.environment.counters.increment("custody.receipts");
    context_.datagrams.send_datagram(offerer.node, port, sign_receipt(part, context_.identity));
  }
}

}  // namespace ridgecast::custody
