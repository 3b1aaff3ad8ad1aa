#include "testbed/browser/page_store.hpp"

#include <map>

namespace ridgecast::testbed {
namespace {

/// Thousands of simulated pages store equal responses, which would not fit the host's memory.
std::shared_ptr<const HttpResponse> intern_response(const HttpResponse& response) {
  if (response.manifest.empty()) return std::make_shared<const HttpResponse>(response);
  thread_local std::map<std::pair<Digest, unsigned>, std::weak_ptr<const HttpResponse>> responses;
  auto& slot = responses[{compute_sha256(join_slices(response.manifest)), response.layer_count}];
  auto shared = slot.lock();
  if (!shared) {
    slot = shared =
        std::make_shared<const HttpResponse>(HttpResponse{.layer_count = response.layer_count,
                                                          .parts = response.parts,
                                                          .manifest = response.manifest});
  }
  return shared;
}

}  // namespace

void PageStore::save_response(SegmentKey key, const HttpResponse& response) {
  if (find_response(key) != nullptr) return;
  Entry& entry = entries_.emplace_back(Entry{key, intern_response(response)});
  for (const Slices& part : response.parts) entry.byte_count += count_bytes(part);
  for (byte_count_ += entry.byte_count; byte_count_ > max_bytes_; entries_.pop_front()) {
    byte_count_ -= entries_.front().byte_count;
  }
}

const HttpResponse* PageStore::find_response(SegmentKey key) const {
  const auto entry = std::ranges::find(entries_, key, &Entry::key);
  return entry == entries_.end() ? nullptr : entry->response.get();
}

sharing::CopyRanges PageStore::list_copies() const {
  sharing::CopyRanges ranges;
  for (const Entry& entry : entries_) {
    sharing::append_copy(ranges, entry.key, std::max<unsigned>(entry.response->layer_count, 1));
  }
  std::ranges::reverse(ranges);
  return ranges;
}

Bytes PageStore::read_copy(SegmentKey key, unsigned /*layer_count*/) const {
  const HttpResponse* response = find_response(key);
  if (response == nullptr) return {};
  Slices slices = response->manifest;
  for (const Slices& part : response->parts) slices.insert(slices.end(), part.begin(), part.end());
  return join_slices(slices);
}

}  // namespace ridgecast::testbed
