#include "routing/beacon.hpp"

namespace ridgecast::routing {
namespace {

Bytes get_signed_bytes(LinkAddress sender, ByteSpan fields) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(to_bytes("ridgecast beacon"));
  writer.write_integer(sender);
  writer.write_bytes(fields);
  return bytes;
}

}  // namespace

Bytes sign_beacon(const Beacon& beacon, LinkAddress sender, const PrivateKey& key) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_integer(beacon.epoch);
  writer.write_var_number(beacon.counter);
  writer.write_integer(beacon.challenge);
  writer.write_var_number(beacon.viewer_count);
  writer.write_var_number(0);  // The length of the reserved field.
  writer.write_var_number(beacon.certificate->packet.size());
  writer.write_bytes(beacon.certificate->packet);
  writer.write_bytes(key.sign_message(get_signed_bytes(sender, message)));
  return message;
}

std::optional<Beacon> verify_beacon(ByteSpan message, LinkAddress sender, TrustStore& trust) {
  ByteReader reader(message);
  Beacon beacon{reader.read_integer<Nonce>(), reader.read_var_number(),
                reader.read_integer<Nonce>(), reader.read_var_number()};
  reader.read_bytes(reader.read_var_number());  // Skips the reserved field.
  const ByteSpan certificate = reader.read_bytes(reader.read_var_number());
  if (!reader.is_valid()) return std::nullopt;
  beacon.certificate = trust.add_certificate(Buffer(certificate)).value_or(nullptr);
  if (!beacon.certificate || beacon.certificate->role != KeyRole::pole) return std::nullopt;
  const ByteSpan signature = reader.get_remaining();
  const Bytes covered = get_signed_bytes(sender, message.first(message.size() - signature.size()));
  if (!beacon.certificate->public_key.verify_signature(covered, signature)) return std::nullopt;
  return beacon;
}

Bytes encode_signed_broadcast(Nonce epoch, std::uint64_t timestamp, const Digest& digest) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(to_bytes("ridgecast broadcast"));
  writer.write_integer(epoch);
  writer.write_integer(timestamp);
  writer.write_bytes(digest);
  return bytes;
}

}  // namespace ridgecast::routing
