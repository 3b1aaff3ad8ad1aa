#include "link/frame_section.hpp"

#include "link/fragmentation.hpp"

namespace ridgecast {
namespace {

bool is_message(const ByteReader::Element& field, MessageType type) {
  return is_current_message(field) && static_cast<MessageType>(field.type) == type;
}

Digest compute_section_digest(ByteSpan messages, const Buffer& fragment) {
  boost::container::small_vector<std::uint8_t, 256> covered;
  ByteWriter writer(covered);
  writer.write_var_number(messages.size());
  writer.write_bytes(messages);
  if (!fragment.empty()) writer.write_bytes(fragment.get_digest());
  return compute_sha256({covered.data(), covered.size()});
}

}  // namespace

void seal_section(MessageAuthenticator& authenticator, Neighbor destination, Frame& frame) {
  bool is_credential_needed = false;
  bool is_packed = false;
  visit_messages(frame, [&](MessageType type, ByteSpan) {
    is_credential_needed |= needs_credential(type);
    is_packed |= type == MessageType::addressee;
  });
  if (!is_credential_needed || is_packed || is_frame_piece(frame)) return;
  const Bytes credential = authenticator.create_credential(
      destination, compute_section_digest(frame.get_fields(), frame.fragment));
  if (credential.empty()) return;
  Frame prefix;
  prefix.add_message(MessageType::credential, credential);
  frame.fields.insert(frame.fields.begin(), prefix.fields.begin(), prefix.fields.end());
}

ByteSpan get_first_section(ByteSpan fields) {
  for (ByteReader reader(fields); reader.has_more();) {
    const std::size_t offset = fields.size() - reader.get_remaining().size();
    if (is_message(reader.read_element(), MessageType::addressee)) return fields.first(offset);
  }
  return fields;
}

SenderClaim decode_claim(Neighbor sender, ByteSpan section, const Buffer& fragment,
                         TimePoint received_at) {
  ByteReader reader(section);
  const ByteReader::Element field = reader.read_element();
  if (!is_message(field, MessageType::credential))
    return {.sender = sender, .received_at = received_at};
  return {sender, field.value.subspan(1), compute_section_digest(reader.get_remaining(), fragment),
          received_at};
}

}  // namespace ridgecast
