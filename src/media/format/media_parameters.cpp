#include "media/format/media_parameters.hpp"

#include "base/wire.hpp"
#include "content/stream.hpp"

namespace ridgecast::media {
namespace {

constexpr std::uint8_t kParametersVersion = 1;
/// The number after the layer sizes. Stored records can have any other value there.
constexpr std::uint64_t kHasCaptions = 1;

static_assert(get_frames_duration(kFramesPerSegment) == kSegmentDuration);
static_assert(1s * kAudioPacketsPerSegment * kSamplesPerAudioPacket ==
              kSegmentDuration * kAudioSampleRate);

}  // namespace

Bytes encode_media_parameters(const MediaParameters& parameters) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_integer(kParametersVersion);
  writer.write_integer<std::uint8_t>(parameters.layer_sizes.size());
  for (const FrameSize size : parameters.layer_sizes) {
    writer.write_integer(size.width);
    writer.write_integer(size.height);
  }
  writer.write_var_number(parameters.has_captions ? kHasCaptions : 0);
  if (parameters.content_digest) writer.write_bytes(*parameters.content_digest);
  return bytes;
}

Result<MediaParameters> decode_media_parameters(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<std::uint8_t>() != kParametersVersion) {
    return make_error(ErrorCode::invalid_input, "the stream is not video of media format 1");
  }
  MediaParameters parameters;
  const unsigned layer_count = reader.read_integer<std::uint8_t>();
  if (layer_count == 0 || layer_count > kMaxLayerCount) reader.invalidate();
  for (unsigned layer = 0; layer < layer_count && reader.is_valid(); ++layer) {
    const FrameSize size{reader.read_integer<std::uint16_t>(),
                         reader.read_integer<std::uint16_t>()};
    if (size.width == 0 || size.height == 0) reader.invalidate();
    parameters.layer_sizes.push_back(size);
  }
  parameters.has_captions = reader.read_var_number() == kHasCaptions;
  if (reader.has_more()) {
    std::ranges::copy(reader.read_bytes(sizeof(Digest)),
                      parameters.content_digest.emplace().begin());
  }
  if (!reader.is_complete()) {
    return make_error(ErrorCode::invalid_input, "the stream's media_parameters are malformed");
  }
  return parameters;
}

}  // namespace ridgecast::media
