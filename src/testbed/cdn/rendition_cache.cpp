#include "testbed/cdn/rendition_cache.hpp"

namespace ridgecast::testbed {

RenditionPtr RenditionCache::find_rendition(RenditionKey key) {
  const auto found = index_.find(key);
  if (found == index_.end()) return nullptr;
  entries_.splice(entries_.end(), entries_, found->second);
  return found->second->second;
}

void RenditionCache::insert_rendition(RenditionKey key, RenditionPtr rendition) {
  if (index_.contains(key)) return;
  used_bytes_ += count_bytes(rendition->payload);
  index_[key] = entries_.emplace(entries_.end(), key, std::move(rendition));
  for (; used_bytes_ > max_bytes_; entries_.pop_front()) {
    used_bytes_ -= count_bytes(entries_.front().second->payload);
    index_.erase(entries_.front().first);
  }
}

}  // namespace ridgecast::testbed
