#include "custody/messages.hpp"

#include <utility>

#include "content/stream.hpp"

namespace ridgecast::custody {
namespace {

/// "RCO6" and "RCR5". They also separate a receipt's signature from all others made by a pole's
/// key.
constexpr std::uint32_t kOfferTag = 0x52434f36;
constexpr std::uint32_t kReceiptTag = 0x52435235;

// An item's first byte has its layer count, and a flag for each field that the previous item does
// not imply. Consecutive segments therefore take one byte each.
constexpr unsigned kLayerCountMask = 0x07;
constexpr unsigned kEssentialFlag = 0x08;
constexpr unsigned kReleasedFlag = 0x08;
constexpr unsigned kDelayFlag = 0x10;
constexpr unsigned kStreamFlag = 0x20;
constexpr unsigned kSegmentFlag = 0x40;
constexpr unsigned kCustodiansFlag = 0x80;

/// One byte has the counts of both lists of poles, and one of these flags above each.
constexpr unsigned kSelectedFlag = 0x08;
constexpr unsigned kHandoverFlag = 0x80;
constexpr unsigned kPoleCountBits = 4;

constexpr std::size_t kMaxItemCount = 255;
/// The room for items in a datagram, beside a header and a signature, and beside a certificate too.
constexpr std::size_t kMaxItemsSize = 1080;
constexpr std::size_t kMaxItemsSizeWithCertificate = 160;

std::uint8_t read_count(ByteReader& reader, std::size_t max_count) {
  const auto count = reader.read_integer<std::uint8_t>();
  if (count <= max_count) return count;
  reader.invalidate();
  return 0;
}

bool read_flag(ByteReader& reader) { return read_count(reader, 1) == 1; }

template <typename Item>
void write_common_fields(ByteWriter<>& writer, const Item& item, SegmentKey previous,
                         unsigned flags) {
  if (item.key.stream != previous.stream) flags |= kStreamFlag;
  if (item.key.segment != previous.segment + 1) flags |= kSegmentFlag;
  writer.write_integer<std::uint8_t>(flags | item.layer_count);
  if (flags & kStreamFlag) writer.write_integer(item.key.stream);
  if (flags & kSegmentFlag) writer.write_var_number(item.key.segment);
}

/// Turns `item` into the one that follows it, and returns the flags.
template <typename Item>
unsigned read_common_fields(ByteReader& reader, Item& item) {
  const auto flags = reader.read_integer<std::uint8_t>();
  item.layer_count = flags & kLayerCountMask;
  if (item.layer_count > kMaxLayerCount) reader.invalidate();
  if (flags & kStreamFlag) item.key.stream = reader.read_integer<StreamId>();
  item.key.segment = flags & kSegmentFlag ? reader.read_var_number() : item.key.segment + 1;
  return flags;
}

void write_item(ByteWriter<>& writer, const Offer::Item& item, const Offer::Item& previous) {
  const bool has_custodians = item.other_custodians != previous.other_custodians ||
                              item.earlier_holders != previous.earlier_holders ||
                              item.is_selected != previous.is_selected ||
                              item.is_handover != previous.is_handover;
  const bool has_delay = item.fetch_delay > 0s;
  write_common_fields(writer, item, previous.key,
                      (has_custodians ? kCustodiansFlag : 0) | (has_delay ? kDelayFlag : 0) |
                          (item.is_essential ? kEssentialFlag : 0));
  if (has_delay) writer.write_integer(item.fetch_delay.count());
  if (!has_custodians) return;
  writer.write_integer<std::uint8_t>(
      item.earlier_holders.size() << kPoleCountBits | (item.is_selected ? kSelectedFlag : 0) |
      (item.is_handover ? kHandoverFlag : 0) | item.other_custodians.size());
  for (const NodeId pole : item.other_custodians) writer.write_integer(pole);
  for (const NodeId pole : item.earlier_holders) writer.write_integer(pole);
}

void read_poles(ByteReader& reader, std::size_t count, std::vector<NodeId>& poles) {
  if (count > kMaxOtherCustodianCount) return reader.invalidate();
  poles.resize(count);
  for (NodeId& pole : poles) pole = reader.read_integer<NodeId>();
}

void read_item(ByteReader& reader, Offer::Item& item) {
  const unsigned flags = read_common_fields(reader, item);
  item.is_essential = flags & kEssentialFlag;
  item.fetch_delay = Milliseconds(flags & kDelayFlag ? reader.read_integer<std::uint16_t>() : 0);
  if (!(flags & kCustodiansFlag)) return;
  const auto counts = reader.read_integer<std::uint8_t>();
  read_poles(reader, counts % kSelectedFlag, item.other_custodians);
  item.is_selected = counts & kSelectedFlag;
  item.is_handover = counts & kHandoverFlag;
  read_poles(reader, counts % kHandoverFlag >> kPoleCountBits, item.earlier_holders);
}

void write_item(ByteWriter<>& writer, const Receipt::Item& item, const Receipt::Item& previous) {
  write_common_fields(writer, item, previous.key, item.is_released ? kReleasedFlag : 0);
}

void read_item(ByteReader& reader, Receipt::Item& item) {
  item.is_released = read_common_fields(reader, item) & kReleasedFlag;
}

template <typename Item>
void write_items(ByteWriter<>& writer, const std::vector<Item>& items) {
  writer.write_integer<std::uint8_t>(items.size());
  Item previous{};
  for (const Item& item : items) write_item(writer, item, std::exchange(previous, item));
}

template <typename Item>
void read_items(ByteReader& reader, std::vector<Item>& items) {
  Item item{};
  for (auto count = read_count(reader, kMaxItemCount); count > 0; --count) {
    read_item(reader, item);
    items.push_back(item);
  }
}

template <typename Item>
std::size_t get_item_size(const Item& item, const std::vector<Item>& preceding_items) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_item(writer, item, preceding_items.empty() ? Item{} : preceding_items.back());
  return bytes.size();
}

template <typename Message>
std::vector<Message> split_message(Message message, std::size_t max_items_size) {
  const auto items = std::exchange(message.items, {});
  std::vector<Message> parts{message};
  std::size_t size = 0;
  for (const auto& item : items) {
    size += get_item_size(item, parts.back().items);
    if (size > max_items_size || parts.back().items.size() == kMaxItemCount) {
      parts.push_back(message);
      size = get_item_size(item, {});
    }
    parts.back().items.push_back(item);
  }
  return parts;
}

CertificatePtr find_pole_certificate(NodeId pole, ByteSpan packet, TrustStore& trust) {
  if (!trust.find_certificate(pole) && !trust.add_certificate(Buffer(packet))) return nullptr;
  const CertificatePtr certificate = trust.find_certificate(pole);
  return certificate && certificate->role == KeyRole::pole ? certificate : nullptr;
}

}  // namespace

std::vector<Offer> split_offer(Offer offer) {
  return split_message(std::move(offer), kMaxItemsSize);
}

std::vector<Receipt> split_receipt(Receipt receipt) {
  const std::size_t max_size =
      receipt.omits_certificate ? kMaxItemsSize : kMaxItemsSizeWithCertificate;
  return split_message(std::move(receipt), max_size);
}

Bytes encode_offer(const Offer& offer) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer(kOfferTag);
  writer.write_integer(offer.nonce);
  writer.write_integer<std::uint8_t>(offer.is_from_custodian);
  write_items(writer, offer.items);
  writer.write_integer<std::uint8_t>(offer.has_certificate);
  writer.write_integer(offer.receipt_delay.count());
  writer.write_integer<std::uint8_t>(offer.is_release ? 2 : offer.is_audit);
  writer.write_integer<std::uint8_t>(offer.is_battery_low);
  return body;
}

std::optional<Offer> decode_offer(ByteSpan body) {
  ByteReader reader(body);
  if (reader.read_integer<std::uint32_t>() != kOfferTag) return std::nullopt;
  Offer offer{reader.read_integer<std::uint64_t>(), read_flag(reader)};
  read_items(reader, offer.items);
  offer.has_certificate = read_flag(reader);
  offer.receipt_delay = 1ms * reader.read_integer<std::uint16_t>();
  const auto kind = read_count(reader, 2);
  offer.is_audit = kind == 1;
  offer.is_release = kind == 2;
  offer.is_battery_low = read_flag(reader);
  if (!reader.is_valid() || !std::ranges::equal(encode_offer(offer), body)) return std::nullopt;
  return offer;
}

Bytes sign_receipt(const Receipt& receipt, const Identity& pole) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer(kReceiptTag);
  writer.write_integer(receipt.nonce);
  writer.write_integer(receipt.disk_id);
  writer.write_integer<std::uint8_t>(receipt.is_refusing);
  writer.write_integer<std::uint8_t>(receipt.is_battery_low);
  writer.write_integer(receipt.epoch);
  writer.write_integer(receipt.sync_time.count());
  write_items(writer, receipt.items);
  const Buffer certificate = receipt.omits_certificate ? Buffer() : pole.certificate->packet;
  writer.write_var_number(certificate.size());
  writer.write_bytes(certificate);
  writer.write_bytes(pole.key.sign_message(body));
  return body;
}

std::optional<Receipt> verify_receipt(ByteSpan body, NodeId signer, TrustStore& trust) {
  ByteReader reader(body);
  if (reader.read_integer<std::uint32_t>() != kReceiptTag) return std::nullopt;
  Receipt receipt{reader.read_integer<std::uint64_t>(), reader.read_integer<std::uint32_t>(),
                  read_flag(reader), read_flag(reader)};
  receipt.epoch = reader.read_integer<std::uint32_t>();
  receipt.sync_time = SyncTime(reader.read_integer<std::uint8_t>());
  read_items(reader, receipt.items);
  const ByteSpan certificate_packet = reader.read_bytes(reader.read_var_number());
  receipt.omits_certificate = certificate_packet.empty();
  const ByteSpan signature = reader.get_remaining();
  if (!reader.is_valid()) return std::nullopt;
  const CertificatePtr certificate = find_pole_certificate(signer, certificate_packet, trust);
  const ByteSpan signed_bytes = body.first(body.size() - signature.size());
  if (!certificate || !certificate->public_key.verify_signature(signed_bytes, signature)) {
    return std::nullopt;
  }
  return receipt;
}

}  // namespace ridgecast::custody
