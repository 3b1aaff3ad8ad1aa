#pragma once

#include "custody/custody_context.hpp"

// The custody datagrams. docs/reference/link-protocol.md gives their encoding.
namespace ridgecast::custody {

using Milliseconds = std::chrono::duration<std::uint16_t, std::milli>;
using SyncTime = std::chrono::duration<std::uint8_t, std::ratio<1, 4>>;

/// Asks a pole to take custody of segments and to report what it holds of them. An offer of no
/// segments is a liveness probe.
struct Offer {
  struct Item {
    SegmentKey key;
    std::uint8_t layer_count = 0;
    /// The other poles that hold the segment or were asked to, besides the sender.
    std::vector<NodeId> other_custodians;
    /// For a feed's upcoming segment, the expected time until it is published.
    Milliseconds fetch_delay{};
    /// Fewer than kCustodyCopyCount poles hold the segment, so one with a low battery takes it too.
    bool is_essential = false;
    /// See Obligation::earlier_holders and Copy::is_selected.
    std::vector<NodeId> earlier_holders;
    bool is_selected = false;
    /// A publisher hands over a feed, or a clip that it has just published and is no import.
    bool is_handover = false;
  };

  std::uint64_t nonce = 0;
  /// True if a custodian restores or confirms copies; false if a publisher hands over.
  bool is_from_custodian = false;
  std::vector<Item> items;
  /// The sender has the pole's certificate, so receipts can omit it.
  bool has_certificate = false;
  /// The pole collects acknowledgements for at least this long before it sends a receipt.
  Milliseconds receipt_delay{};
  /// The pole has acknowledged all these layers before, so it has lost any that it lacks.
  bool is_audit = false;
  /// The pole should fetch from the other custodians if it can.
  bool is_battery_low = false;
  /// The sender will release its copies if enough poles verify theirs. No layers are on offer.
  bool is_release = false;
};

/// A pole's signed statement of the layers that it has verified and synced to its disk.
struct Receipt {
  struct Item {
    SegmentKey key;
    std::uint8_t layer_count = 0;
    /// The pole has released its copy as surplus.
    bool is_released = false;
  };

  std::uint64_t nonce = 0;
  /// Chosen at random for an empty disk. A new value voids the pole's earlier receipts.
  std::uint32_t disk_id = 0;
  /// The pole is full or its disk fails, so it takes no further layers for now.
  bool is_refusing = false;
  bool is_battery_low = false;
  std::vector<Item> items;
  bool omits_certificate = false;
  /// Changes whenever the pole may have lost a copy: at each start, and when it finds damage.
  std::uint32_t epoch = 0;
  /// How long recent receipts have waited for the pole's disk, at the most.
  SyncTime sync_time{};
};

/// Each returns copies of its argument, at least one, that divide its items so as to fit datagrams.
std::vector<Offer> split_offer(Offer offer);
std::vector<Receipt> split_receipt(Receipt receipt);

Bytes encode_offer(const Offer& offer);
std::optional<Offer> decode_offer(ByteSpan body);

Bytes sign_receipt(const Receipt& receipt, const Identity& pole);
/// Returns the receipt only if `signer` has a valid pole certificate and signed it.
std::optional<Receipt> verify_receipt(ByteSpan body, NodeId signer, TrustStore& trust);

}  // namespace ridgecast::custody
