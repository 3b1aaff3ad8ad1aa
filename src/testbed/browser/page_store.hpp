#pragma once

#include <deque>

#include "gateway/playout/page_messages.hpp"
#include "sharing/copy_server.hpp"
#include "testbed/browser/messages.hpp"

namespace ridgecast::testbed {

/// The segments that one page keeps, as in web/src/copies/copy_store.ts.
class PageStore final : public sharing::CopyStore {
 public:
  explicit PageStore(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  /// Replaces a copy with fewer layers.
  void save_body(SegmentKey key, const MessageBody& body);
  /// Returns null if `key` is not stored.
  const MessageBody* find_body(SegmentKey key) const;
  gateway::StoredCopies describe_copies(StreamId stream, SegmentNumber first) const;

  sharing::CopyRanges list_copies() const override;
  /// A page cannot separate the layers of a segment, so it ignores `layer_count`.
  Bytes read_copy(SegmentKey key, unsigned layer_count) const override;

 private:
  struct Entry {
    SegmentKey key;
    std::shared_ptr<const MessageBody> body;
    std::size_t byte_count = 0;
  };

  std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
  std::deque<Entry> entries_;  ///< Oldest first.
};

}  // namespace ridgecast::testbed
