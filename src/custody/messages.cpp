#include "custody/messages.hpp"

#include "content/stream.hpp"

namespace ridgecast::custody {
namespace {

/// "RCO1" and "RCR1". They also separate a receipt's signature from all others made by a pole's
/// key.
constexpr std::uint32_t kOfferTag = 0x52434f31;
constexpr std::uint32_t kReceiptTag = 0x52435231;

std::uint8_t read_count(ByteReader& reader, std::size_t max_count) {
  const auto count = reader.read_integer<std::uint8_t>();
  if (count <= max_count) return count;
  reader.invalidate();
  return 0;
}

bool read_flag(ByteReader& reader) { return read_count(reader, 1) == 1; }

CertificatePtr find_pole_certificate(NodeId pole, ByteSpan packet, TrustStore& trust) {
  if (!trust.find_certificate(pole) && !trust.add_certificate(Buffer(packet))) return nullptr;
  const CertificatePtr certificate = trust.find_certificate(pole);
  return certificate && certificate->role == KeyRole::pole ? certificate : nullptr;
}

}  // namespace

Bytes encode_offer(const Offer& offer) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer(kOfferTag);
  writer.write_integer(offer.nonce);
  writer.write_integer<std::uint8_t>(offer.is_from_custodian);
  writer.write_integer(offer.stream);
  writer.write_integer<std::uint8_t>(offer.items.size());
  for (const Offer::Item& item : offer.items) {
    writer.write_integer(item.segment);
    writer.write_integer(item.layer_count);
    writer.write_integer<std::uint8_t>(item.other_custodians.size());
    for (const NodeId pole : item.other_custodians) writer.write_integer(pole);
  }
  writer.write_integer<std::uint8_t>(offer.has_certificate);
  return body;
}

std::optional<Offer> decode_offer(ByteSpan body) {
  ByteReader reader(body);
  if (reader.read_integer<std::uint32_t>() != kOfferTag) return std::nullopt;
  Offer offer{reader.read_integer<std::uint64_t>(), read_flag(reader),
              reader.read_integer<StreamId>()};
  offer.items.resize(read_count(reader, kMaxSegmentsPerMessage));
  for (Offer::Item& item : offer.items) {
    item = {reader.read_integer<SegmentNumber>(), read_count(reader, kMaxLayerCount)};
    item.other_custodians.resize(read_count(reader, kMaxOtherCustodianCount));
    for (NodeId& pole : item.other_custodians) pole = reader.read_integer<NodeId>();
  }
  offer.has_certificate = read_flag(reader);
  if (!reader.is_complete()) return std::nullopt;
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
  writer.write_integer(receipt.stream);
  writer.write_integer<std::uint8_t>(receipt.items.size());
  for (const Receipt::Item& item : receipt.items) {
    writer.write_integer(item.segment);
    writer.write_integer(item.layer_count);
  }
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
                  read_flag(reader), read_flag(reader), reader.read_integer<StreamId>()};
  receipt.items.resize(read_count(reader, kMaxSegmentsPerMessage));
  for (Receipt::Item& item : receipt.items) {
    item = {reader.read_integer<SegmentNumber>(), read_count(reader, kMaxLayerCount)};
  }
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
