#pragma once

#include <deque>

#include "sharing/copy_server.hpp"
#include "testbed/browser/messages.hpp"

namespace ridgecast::testbed {

/// The responses that one page keeps, as in web/src/copies/copy_store.ts.
class PageStore final : public sharing::CopyStore {
 public:
  explicit PageStore(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  void save_response(SegmentKey key, const HttpResponse& response);
  /// Returns null if `key` is not stored.
  const HttpResponse* find_response(SegmentKey key) const;

  sharing::CopyRanges list_copies() const override;
  /// A page cannot separate the layers of a response, so it ignores `layer_count`.
  Bytes read_copy(SegmentKey key, unsigned layer_count) const override;

 private:
  struct Entry {
    SegmentKey key;
    std::shared_ptr<const HttpResponse> response;
    std::size_t byte_count = 0;
  };

  std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
  std::deque<Entry> entries_;  ///< Oldest first.
};

}  // namespace ridgecast::testbed
