#pragma once

#include "base/environment.hpp"
#include "base/token_bucket.hpp"
#include "sharing/messages.hpp"

namespace ridgecast::sharing {

/// The copies that one phone keeps.
class CopyStore {
 public:
  virtual ~CopyStore() = default;
  /// Only the first kMaxRangeCount ranges are offered.
  virtual CopyRanges list_copies() const = 0;
  /// Returns no bytes if there is no copy. The copy may have more layers than `layer_count`.
  virtual Bytes read_copy(SegmentKey key, unsigned layer_count) const = 0;
};

/// A phone's end of the protocol: it offers its copies when its pole asks for that, and answers
/// reads.
class CopyServer {
 public:
  /// `max_kbps`, which is above 0, limits the mean rate of uploads.
  CopyServer(Environment& environment, const CopyStore& store, std::uint32_t max_kbps,
             MessageSender send_to_pole);

  /// Call it once the store may hold a copy; until then the phone sends nothing.
  /// `first_delay` is the time until the first offer; the default is drawn from 10 to 30 s.
  void start_offers(std::optional<Duration> first_delay = std::nullopt);
  void on_pole_message(ByteSpan bytes);

 private:
  void send_offer();
  void on_read(const ReadRequest& request);

  Environment& environment_;
  const CopyStore& store_;
  MessageSender send_to_pole_;
  /// One token is 1,000 bytes.
  TokenBucket upload_budget_;
  /// The copy that is being read.
  std::optional<std::pair<std::uint16_t, SegmentKey>> upload_;
  Bytes copy_;
  Timer offer_timer_;
};

}  // namespace ridgecast::sharing
