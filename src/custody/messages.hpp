#pragma once

#include "custody/custody_context.hpp"

// The custody datagrams. docs/custody.md gives their encoding.
namespace ridgecast::custody {

/// These limits keep both messages within one datagram.
inline constexpr std::size_t kMaxSegmentsPerMessage = 32;
inline constexpr std::size_t kMaxOtherCustodianCount = kCustodyCopyCount - 1;

/// Asks a pole to take custody of segments and to report what it holds of them. An offer of no
/// segments is a liveness probe.
struct Offer {
  struct Item {
    SegmentNumber segment = 0;
    std::uint8_t layer_count = 0;
    /// The other poles that hold the segment or were asked to, besides the sender.
    std::vector<NodeId> other_custodians;
  };

  std::uint64_t nonce = 0;
  /// True if a custodian restores or confirms copies; false if a publisher hands over.
  bool is_from_custodian = false;
  StreamId stream{};
  std::vector<Item> items;
  /// The sender has the pole's certificate, so receipts can omit it.
  bool has_certificate = false;
};

/// A pole's signed statement of the layers that it has verified and synced to its disk.
struct Receipt {
  struct Item {
    SegmentNumber segment = 0;
    std::uint8_t layer_count = 0;
  };

  std::uint64_t nonce = 0;
  /// Chosen at random for an empty disk. A new value voids the pole's earlier receipts.
  std::uint32_t disk_id = 0;
  /// The pole takes no further layers from the sender of the offer for now.
  bool is_refusing = false;
  bool is_battery_low = false;
  StreamId stream{};
  std::vector<Item> items;
  bool omits_certificate = false;
};

Bytes encode_offer(const Offer& offer);
std::optional<Offer> decode_offer(ByteSpan body);

Bytes sign_receipt(const Receipt& receipt, const Identity& pole);
/// Returns the receipt only if `signer` has a valid pole certificate and signed it.
std::optional<Receipt> verify_receipt(ByteSpan body, NodeId signer, TrustStore& trust);

}  // namespace ridgecast::custody
