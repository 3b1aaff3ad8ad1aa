#pragma once

#include <optional>

#include "base/wire.hpp"

namespace ridgecast::routing {

/// The TLV types inside an authenticated message. Receivers skip types that they do not know.
enum class RecordType : std::uint8_t {
  acknowledgement = 1,
  probe = 2,
  probe_reply = 3,
  airtime_report = 4,
  route_update = 5,
  repair_request = 6,
  seqno_request = 7,
  tree_offers = 8,
  holder_query = 9,
  holder_answer = 10,
  datagram = 11,
  load_factor = 12,
  hello_header = 13,
  route_digest = 14,
  silence_notice = 15,
  cell_report = 20,
  custody_advertisement = 21,
};

inline void append_record(Bytes& records, RecordType type, ByteSpan value) {
  ByteWriter(records).write_element(static_cast<std::uint8_t>(type), value);
}

inline Bytes encode_record(RecordType type, ByteSpan value) {
  Bytes records;
  append_record(records, type, value);
  return records;
}

/// Returns the value of the first record of `type`.
inline std::optional<ByteReader> find_record(ByteSpan records, RecordType type) {
  for (ByteReader reader(records); reader.has_more();) {
    const ByteReader::Element record = reader.read_element();
    if (reader.is_valid() && record.type == static_cast<std::uint8_t>(type))
      return ByteReader(record.value);
  }
  return std::nullopt;
}

}  // namespace ridgecast::routing
