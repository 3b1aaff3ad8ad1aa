#pragma once

#include "custody/custody_context.hpp"

namespace ridgecast::custody {

/// The segments of one origin from `first` to `last`, both included. A pole may lack some of them.
struct HeldRange {
  PublishedPosition first;
  PublishedPosition last;
  /// The pole has them as fourth copies, and not in custody.
  bool is_distant = false;

  bool operator==(const HeldRange&) const = default;
};

/// Every pole's advertisement of what it stores. A new one spreads from neighbour to neighbour, and
/// neighbours compare digests to repair losses. It is a hint that no promise depends on.
class HolderMap {
 public:
  static constexpr std::size_t kMaxRangeCount = 20;
  static constexpr std::size_t kMaxPoleCount = 4096;

  explicit HolderMap(const CustodyContext& context);

  /// Advertises `ranges`, at most kMaxRangeCount, in place of this pole's earlier ones.
  void set_local_ranges(std::vector<HeldRange> ranges);
  /// Returns the other poles, reachable or not, that advertise `position`.
  std::vector<NodeId> list_holders(PublishedPosition position, bool is_distant) const;

 private:
  static constexpr std::size_t kBucketCount = 32;
  using Digest = std::array<std::uint16_t, kBucketCount>;
  struct Advertisement {
    /// It is compared by serial number arithmetic.
    std::uint32_t sequence = 0;
    std::vector<HeldRange> ranges;
    /// The encoding of the pole, `sequence` and `ranges`.
    Bytes encoding;
  };

  void on_message(ByteSpan body);
  void on_digest(const Digest& digest);
  void on_advertisement(NodeId pole, Advertisement advertisement);
  void replace_advertisement(NodeId pole, Advertisement advertisement);
  void advertise_local_ranges(std::uint32_t sequence);
  void schedule_broadcast(NodeId pole);
  void broadcast_advertisements();
  void broadcast_digest();
  /// Sends the digest soon, so that neighbours repeat what this pole lacks.
  void hasten_digest();

  const CustodyContext& context_;
  /// Its jitter need only differ between poles.
  SeededRandom random_;
  /// Until it is set, the pole accepts the neighbours' copy of what it advertised before its start.
  std::optional<std::vector<HeldRange>> local_ranges_;
  std::map<NodeId, Advertisement> advertisements_;
  std::map<NodeId, std::set<NodeId>> poles_by_origin_;
  Digest digest_{};
  /// The advertisements to broadcast, and how many times each has been heard since it was queued.
  std::map<NodeId, unsigned> queue_;
  /// The equal digests that have been heard since this pole's last turn.
  unsigned equal_digest_count_ = 0;
  Duration digest_interval_;
  Timer broadcast_timer_;
  Timer digest_timer_;
};

}  // namespace ridgecast::custody
