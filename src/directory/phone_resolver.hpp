#pragma once

#include "base/token_bucket.hpp"
#include "directory/resolver.hpp"
#include "directory/revocation_relay.hpp"

namespace ridgecast::directory {

/// Resolves on a phone. It always asks its pole, so that "latest" is never stale. With no pole it
/// asks the phones nearby, and as a last resort answers from the records that it holds.
class PhoneResolver final : public Resolver {
 public:
  explicit PhoneResolver(const Context& context);

  /// Charges one broadcast query, sent or overheard, to the channel's budget. A crowd that loses
  /// its pole therefore sends no more queries than one phone may.
  bool try_admit_broadcast();
  /// Returns the first unexpired segment of `id` in a pole's latest reply, or 0.
  SegmentNumber get_reported_first_segment(StreamId id) const;

 private:
  void advance_lookup(Lookup& lookup, bool is_expired) override;
  void handle_reply(Lookup& lookup, Neighbor sender, const QueryReply& reply) override;
  void handle_refusal(Lookup& lookup, ErrorCode reason);
  void ask_phones(Lookup& lookup, bool is_expired);
  void on_push(Neighbor sender, const RecordPush& push);

  std::optional<TimePoint> pole_absent_since_;
  /// Until then, the pole's quota refuses names that this phone does not know.
  TimePoint throttled_until_ = TimePoint::min();
  std::map<StreamId, SegmentNumber> first_segments_;
  TokenBucket broadcast_budget_{50ms, 20};
  RevocationRelay revocation_relay_{get_context()};
};

}  // namespace ridgecast::directory
