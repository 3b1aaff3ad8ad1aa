#include "directory/tombstone_table.hpp"

#include <utility>

#include "base/storage_codec.hpp"

namespace ridgecast::directory {
namespace {

/// The number is the format version.
constexpr std::string_view kTombstonePrefix = "tombstone/1/";
/// A page of this many fits in a row of the disk's index.
constexpr std::size_t kTombstonesPerPage = 192;
/// About 200,000 streams in 6 MB: five times what one eviction removes.
constexpr std::size_t kMaxTombstonePageCount = 1024;
constexpr Duration kTombstoneRetryInterval = 5s;

}  // namespace

TombstoneTable::TombstoneTable(Environment& environment, bool is_persistent)
    : environment_(environment),
      is_persistent_(is_persistent),
      flush_timer_(environment.scheduler, [this] { flush_changes(); }) {
  if (!is_persistent) return;
  environment.storage.scan_prefix(kTombstonePrefix,
                                  std::bind_front(&TombstoneTable::load_page, this));
}

void TombstoneTable::load_page(std::string_view key, const Storage::Value& value) {
  ByteReader key_reader(to_bytes(key.substr(kTombstonePrefix.size())));
  const auto page = key_reader.read_integer<PageNumber>();
  std::vector<StreamId>& streams = pages_[page];
  for (ByteReader reader = decode_checked_value(value); reader.has_more();) {
    streams.push_back(reader.read_integer<StreamId>());
    entries_[streams.back()] = {page, reader.read_integer<VersionState>()};
  }
}

void TombstoneTable::add_tombstones(std::span<const Tombstone> tombstones) {
  for (const auto& [stream, state] : tombstones) {
    const auto [entry, is_new] = entries_.try_emplace(stream);
    entry->second.state = state;
    if (is_new) {
      PageNumber page = pages_.empty() ? 0 : pages_.rbegin()->first;
      if (pages_[page].size() >= kTombstonesPerPage) ++page;
      pages_[page].push_back(stream);
      entry->second.page = page;
    }
    dirty_pages_.insert(entry->second.page);
  }
  drop_oldest_pages();
  if (is_persistent_ && !tombstones.empty()) flush_changes();
}

void TombstoneTable::drop_oldest_pages() {
  for (; pages_.size() > kMaxTombstonePageCount; pages_.erase(pages_.begin())) {
    for (const StreamId stream : pages_.begin()->second) entries_.erase(stream);
    dirty_pages_.insert(pages_.begin()->first);
  }
}

std::optional<VersionState> TombstoneTable::find_state(StreamId stream) const {
  const auto found = entries_.find(stream);
  return found == entries_.end() ? std::nullopt : std::optional(found->second.state);
}

void TombstoneTable::flush_changes() {
  Storage& storage = environment_.storage;
  for (const PageNumber page : dirty_pages_) {
    const std::string key = make_storage_key(kTombstonePrefix, page);
    if (!pages_.contains(page)) {
      storage.erase_value(key);
      continue;
    }
    Bytes body;
    ByteWriter writer(body);
    for (const StreamId stream : pages_[page]) {
      writer.write_integer(stream);
      writer.write_integer(find_state(stream).value_or(VersionState::expired));
    }
    storage.write_value(key, encode_checked_value(std::move(body)));
  }
  storage.sync_writes([this, flushed = std::exchange(dirty_pages_, {})](const Result<>& result) {
    if (result) return;
    dirty_pages_.insert(flushed.begin(), flushed.end());
    flush_timer_.start_after(kTombstoneRetryInterval);
  });
}

}  // namespace ridgecast::directory
