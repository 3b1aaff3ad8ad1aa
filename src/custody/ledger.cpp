#include "custody/ledger.hpp"

#include <utility>

#include "base/storage_codec.hpp"
#include "custody/segment_keys.hpp"

namespace ridgecast::custody {
namespace {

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
  Obligation& obligation = obligations_[read_segment_key(key_reader)];
  obligation.stored_key = read_segment_key(key_reader);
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

void Ledger::erase_obligation(SegmentKey key) {
  mark_changed(key);
  set_handed_over(*find_obligation(key), false);
  context_.store.unpin_segment(find_obligation(key)->stored_key);
  obligations_.erase(key);
}

void Ledger::release_stream(StreamId stream,
                            const std::function<bool(SegmentKey)>& should_release) {
  StreamId stored_stream = stream;
  while (const auto remaining = get_stream_range(obligations_, stream)) {
    if (!should_release(remaining.back().first)) break;
    stored_stream = remaining.back().second.stored_key.stream;
    erase_obligation(remaining.back().first);
  }
  while (const auto remaining = get_stream_range(suspended_obligations_, stream)) {
    if (!should_release(remaining.back().first)) break;
    stored_stream = remaining.back().second.stored_key.stream;
    erase_suspended_obligation(remaining.back().first);
  }
  if (!changed_keys_.empty()) commit_changes();
  context_.store.discard_stream(stored_stream);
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
  for (const auto& [key, stored_key] : changed_keys_) {
    const std::string storage_key = make_storage_key(key_prefix_, key.stream, key.segment,
                                                     stored_key.stream, stored_key.segment);
    if (const Obligation* obligation = find_obligation(key)) {
      context_.environment.storage.write_value(storage_key, encode_obligation(*obligation));
      layer_counts[key] = obligation->layer_count;
    } else if (suspended_obligations_.contains(key)) {
      context_.environment.storage.write_value(storage_key,
                                               encode_obligation(suspended_obligations_[key]));
    } else {
      context_.environment.storage.erase_value(storage_key);
    }
  }
  return layer_counts;
}

}  // namespace ridgecast::custody
