#include "custody/ledger.hpp"

#include <utility>

#include "base/storage_codec.hpp"
#include "custody/segment_keys.hpp"

namespace ridgecast::custody {
namespace {

/// These precede a ledger's own prefix. Their numbers are format versions.
constexpr std::string_view kHoldersPrefix = "holders/1/";
constexpr std::string_view kSizePrefix = "ledger-size/1/";
/// Receipts can be obtained again, so their records are written in batches.
constexpr Duration kCommitDelay = 2s;
/// Corrected ages arrive in many small pages.
constexpr Duration kReorderDelay = 500ms;

Storage::Value encode_obligation(const Obligation& obligation) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer(obligation.layer_count);
  for (const Copy& copy : obligation.copies) {
    writer.write_integer(copy.pole);
    writer.write_integer(copy.disk_id);
    writer.write_integer(copy.layer_count);
  }
  return encode_checked_value(std::move(body));
}

}  // namespace

Copy* Obligation::find_copy(NodeId pole) {
  const auto found = std::ranges::find(copies, pole, &Copy::pole);
  return found == copies.end() ? nullptr : &*found;
}

Copy* Obligation::add_copy(NodeId pole) {
  if (Copy* copy = find_copy(pole)) return copy;
  if (copies.size() < copies.capacity()) return &copies.emplace_back(Copy{pole});
  const auto empty_copy = std::ranges::find_if(
      copies, [](const Copy& copy) { return copy.is_reported && copy.layer_count == 0; });
  return empty_copy == copies.end() ? nullptr : &(*empty_copy = {pole});
}

void Obligation::add_earlier_holder(NodeId pole) {
  if (earlier_holders.size() < earlier_holders.capacity() &&
      std::ranges::count(earlier_holders, pole) == 0)
    earlier_holders.push_back(pole);
}

void Obligation::record_lacking_holder(NodeId pole) {
  const auto found = std::ranges::find(earlier_holders, pole);
  if (found != earlier_holders.end()) lacking_holders.set(found - earlier_holders.begin());
}

std::vector<NodeId> Obligation::list_possible_holders() const {
  std::vector<NodeId> poles;
  for (std::size_t index = 0; index < earlier_holders.size(); ++index) {
    if (!lacking_holders[index]) poles.push_back(earlier_holders[index]);
  }
  return poles;
}

void Obligation::discard_receipts() {
  for (Copy& copy : copies) copy = {copy.pole};
}

Ledger::Ledger(const CustodyContext& context, std::string_view key_prefix)
    : context_(context),
      key_prefix_(key_prefix),
      commit_timer_(context.environment.scheduler, [this] { commit_changes(); }),
      review_timer_(context.environment.scheduler, [this] { review_all_streams(); }),
      prune_timer_(context.environment.scheduler, [this] { prune_suspended_obligations(); }),
      reorder_timer_(context.environment.scheduler, [this] { reorder_suspended_segments(); }) {
  context.environment.storage.scan_prefix(key_prefix,
                                          std::bind_front(&Ledger::load_obligation, this));
  load_earlier_holders();
  load_size();
  context.directory.add_custody_listener(std::bind_front(&Ledger::review_stream, this));
  context.directory.add_age_listener([this] {
    if (!suspended_obligations_.empty() && !reorder_timer_.is_running())
      reorder_timer_.start_after(kReorderDelay);
  });
  // Deferred, because the node's other ledger may have yet to pin its segments.
  review_timer_.start_after(0s);
}

void Ledger::load_obligation(std::string_view storage_key, const Storage::Value& value) {
  ByteReader key_reader(to_bytes(storage_key.substr(key_prefix_.size())));
  const SegmentKey key = read_segment_key(key_reader);
  const SegmentKey stored_key = read_segment_key(key_reader);
  Obligation& obligation = obligations_[key];
  // Bit rot can give two entries one key.
  obligation = {stored_key};
  context_.store.pin_segment(obligation.stored_key);

  ByteReader reader = decode_checked_value(value);
  obligation.layer_count = reader.read_integer<std::uint8_t>();
  while (reader.has_more() && obligation.copies.size() < obligation.copies.capacity()) {
    obligation.copies.push_back({reader.read_integer<NodeId>(),
                                 reader.read_integer<std::uint32_t>(),
                                 reader.read_integer<std::uint8_t>()});
  }
  // Bit rot in the value loses the list of copies, but never the obligation.
  if (!reader.is_valid()) {
    obligation.layer_count = std::max(1U, context_.store.get_layer_count(obligation.stored_key));
  }
  obligation.durable_layer_count = obligation.layer_count;
}

void Ledger::load_earlier_holders() {
  const std::string prefix = std::string(kHoldersPrefix).append(key_prefix_);
  std::vector<SegmentKey> stale_keys;
  context_.environment.storage.scan_prefix(prefix, [&](std::string_view name, const auto& value) {
    ByteReader key_reader(to_bytes(name.substr(prefix.size())));
    const SegmentKey key = read_segment_key(key_reader);
    Obligation* obligation = find_obligation(key);
    if (!obligation) return stale_keys.push_back(key);
    // Without this value a copy is never released.
    ByteReader reader = decode_checked_value(value);
    obligation->is_releasable = reader.read_integer<std::uint8_t>() == 1;
    while (reader.has_more()) obligation->add_earlier_holder(reader.read_integer<NodeId>());
  });
  for (const SegmentKey key : stale_keys) write_earlier_holders(key, nullptr);
}

void Ledger::write_earlier_holders(SegmentKey key, const Obligation* obligation) {
  const std::string storage_key =
      make_storage_key(std::string(kHoldersPrefix).append(key_prefix_), key.stream, key.segment);
  if (!obligation) return context_.environment.storage.erase_value(storage_key);
  if (obligation->earlier_holders.empty()) return;
  Bytes body{obligation->is_releasable};
  for (const NodeId pole : obligation->earlier_holders) ByteWriter(body).write_integer(pole);
  context_.environment.storage.write_value(storage_key, encode_checked_value(std::move(body)));
}

void Ledger::load_size() {
  const auto value =
      context_.environment.storage.read_value(std::string(kSizePrefix).append(key_prefix_));
  had_size_record_ = value.has_value();
  const std::uint64_t size = value ? decode_checked_value(*value).read_var_number() : 0;
  has_lost_entries_ = size > obligations_.size();
  // Every commit writes the size.
  if (size != obligations_.size() && !obligations_.empty())
    mark_changed(obligations_.begin()->first);
}

Obligation* Ledger::find_obligation(SegmentKey key) {
  const auto found = obligations_.find(key);
  return found == obligations_.end() ? nullptr : &found->second;
}

Obligation& Ledger::add_obligation(SegmentKey key, SegmentKey stored_key) {
  const auto [entry, is_new] = obligations_.try_emplace(key, Obligation{stored_key});
  if (is_new) context_.store.pin_segment(stored_key);
  mark_changed(key);
  return entry->second;
}

void Ledger::mark_changed(SegmentKey key) { schedule_write(key, find_obligation(key)->stored_key); }

void Ledger::schedule_write(SegmentKey key, SegmentKey stored_key) {
  changed_keys_[key] = stored_key;
  commit_timer_.start_no_later_than(context_.environment.now() + kCommitDelay);
}

void Ledger::set_handed_over(Obligation& obligation, bool is_handed_over) {
  if (std::exchange(obligation.is_handed_over, is_handed_over) == is_handed_over) return;
  is_handed_over ? context_.store.unpin_segment(obligation.stored_key)
                 : context_.store.pin_segment(obligation.stored_key);
}

void Ledger::set_retained(Obligation& obligation, bool is_retained) {
  if (std::exchange(obligation.is_retained, is_retained) == is_retained) return;
  is_retained ? context_.store.retain_segment(obligation.stored_key, TimePoint::max())
              : context_.store.release_segment(obligation.stored_key);
}

void Ledger::erase_obligation(SegmentKey key) {
  mark_changed(key);
  set_handed_over(*find_obligation(key), false);
  set_retained(*find_obligation(key), false);
  context_.store.unpin_segment(find_obligation(key)->stored_key);
  obligations_.erase(key);
}

void Ledger::erase_corrupt_obligations(const Stream& stream) {
  const auto obligations = get_stream_range(obligations_, stream.id);
  for (auto next = obligations.begin(); next != obligations.end();) {
    const auto& [key, obligation] = *next++;
    if (obligation.stored_key == get_stored_key(stream, key.segment)) continue;
    erase_obligation(key);
    // A new obligation for `key` would replace the pending erasure.
    commit_changes();
  }
}

void Ledger::release_range(SegmentKeyRange range) {
  const auto erase_obligations = [&](auto& obligations, void (Ledger::*erase)(SegmentKey)) {
    const auto end = obligations.lower_bound({range.stream, range.end});
    for (auto next = obligations.lower_bound({range.stream, range.first}); next != end;) {
      const auto& [key, obligation] = *next++;
      // A cut's segments belong to its source, whose state decides whether they are destroyed.
      if (obligation.stored_key.stream != key.stream)
        schedule_source_review(obligation.stored_key.stream);
      (this->*erase)(key);
    }
  };
  erase_obligations(obligations_, &Ledger::erase_obligation);
  erase_obligations(suspended_obligations_, &Ledger::erase_suspended_obligation);
  if (!changed_keys_.empty()) commit_changes();
  context_.store.discard_stream(range.stream, range.first, range.end);
}

std::set<StreamId> Ledger::list_streams() const {
  std::set<StreamId> streams;
  for (const auto& item : obligations_) streams.insert(streams.end(), item.first.stream);
  return streams;
}

void Ledger::commit_changes(std::function<void(const Result<>&)> on_durable) {
  commit_timer_.cancel();
  if (changed_keys_.empty() && pending_commit_count_ == 0) return on_durable({});
  auto layer_counts = write_changes();
  ++pending_commit_count_;
  context_.environment.storage.sync_writes([this, written_keys = std::exchange(changed_keys_, {}),
                                            layer_counts = std::move(layer_counts),
                                            failed_before = failed_commit_count_,
                                            on_durable = std::move(on_durable)](Result<> result) {
    --pending_commit_count_;
    for (const auto& [key, layer_count] : layer_counts) {
      Obligation* obligation = find_obligation(key);
      if (result && obligation) obligation->durable_layer_count = layer_count;
    }
    if (!result) {
      ++failed_commit_count_;
      changed_keys_.insert(written_keys.begin(), written_keys.end());
      commit_timer_.start_after(kCommitDelay);
    } else if (failed_commit_count_ != failed_before) {
      result = make_error(ErrorCode::storage_failure, "an earlier ledger write failed");
    }
    on_durable(result);
  });
}

std::map<SegmentKey, std::uint8_t> Ledger::write_changes() {
  std::map<SegmentKey, std::uint8_t> layer_counts;
  if (changed_keys_.empty()) return layer_counts;
  for (const auto& [key, stored_key] : changed_keys_) {
    const std::string storage_key = make_storage_key(key_prefix_, key.stream, key.segment,
                                                     stored_key.stream, stored_key.segment);
    const Obligation* obligation = find_obligation(key);
    if (obligation) {
      layer_counts[key] = obligation->layer_count;
    } else if (suspended_obligations_.contains(key)) {
      obligation = &suspended_obligations_[key];
    }
    write_earlier_holders(key, obligation);
    obligation
        ? context_.environment.storage.write_value(storage_key, encode_obligation(*obligation))
        : context_.environment.storage.erase_value(storage_key);
  }
  Bytes size;
  ByteWriter(size).write_var_number(obligations_.size() + suspended_obligations_.size());
  context_.environment.storage.write_value(std::string(kSizePrefix).append(key_prefix_),
                                           encode_checked_value(std::move(size)));
  return layer_counts;
}

}  // namespace ridgecast::custody
