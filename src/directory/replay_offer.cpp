#include "directory/replay_offer.hpp"

#include <fmt/format.h>

#include "base/wire.hpp"
#include "content/naming.hpp"

namespace ridgecast {

std::string_view ReplayOffer::get_picture_type() const {
  const std::string_view bytes = to_string_view(picture);
  if (bytes.starts_with("\xff\xd8\xff")) return "image/jpeg";
  return bytes.starts_with("RIFF") && bytes.find("WEBP") == 8 ? "image/webp" : "";
}

Bytes encode_offer(const ReplayOffer& offer) {
  Bytes content;
  ByteWriter writer(content);
  writer.write_var_number(offer.replay.get_value().size());
  writer.write_bytes(offer.replay.get_value());
  writer.write_bytes(offer.picture);
  return content;
}

Result<ReplayOffer> decode_offer(ByteSpan content) {
  ByteReader reader(content);
  const auto replay = ndn::Name::decode_value(reader.read_bytes(reader.read_var_number()));
  if (!reader.is_valid() || !replay || !parse_version(*replay))
    return make_error(ErrorCode::invalid_input, "the offer has no versioned name of a replay");
  const ByteSpan picture = reader.get_remaining();
  ReplayOffer offer{*replay, Bytes(picture.begin(), picture.end())};
  if (picture.size() > kMaxOfferPictureSize ||
      (!picture.empty() && offer.get_picture_type().empty())) {
    return make_error(
        ErrorCode::invalid_input,
        fmt::format("the offer's picture must be a JPEG or WebP file of up to {} bytes",
                    kMaxOfferPictureSize));
  }
  return offer;
}

}  // namespace ridgecast
