#include "media/codec/container_orientation.hpp"

#include <bit>
#include <cmath>
#include <span>

#include "media/codec/ebml.hpp"

extern "C" {
#include <libavutil/display.h>
}

namespace ridgecast::media {
namespace {

// The IDs of Matroska elements, from RFC 9559.
constexpr std::uint64_t kTracksId = 0x1654ae6b;
constexpr std::uint64_t kTrackEntryId = 0xae;
constexpr std::uint64_t kVideoId = 0xe0;
constexpr std::uint64_t kProjectionId = 0x7670;
constexpr std::uint64_t kProjectionTypeId = 0x7671;
constexpr std::uint64_t kPoseYawId = 0x7673;
constexpr std::uint64_t kPoseRollId = 0x7675;

/// A rotation, followed by an optional horizontal flip.
struct Pose {
  double clockwise_degrees = 0;
  bool is_mirrored = false;
};

/// Returns the body of each element with `id` in any of `parents`. The last can be truncated.
std::vector<ByteSpan> find_elements(const std::vector<ByteSpan>& parents, std::uint64_t id) {
  std::vector<ByteSpan> bodies;
  for (const ByteSpan parent : parents) {
    for (ByteReader reader(parent); reader.has_more();) {
      const std::uint64_t element_id = read_ebml_integer(reader, /*is_id=*/true);
      const std::uint64_t size = read_ebml_integer(reader, /*is_id=*/false);
      const ByteSpan body =
          reader.read_bytes(std::min<std::uint64_t>(size, reader.get_remaining().size()));
      if (element_id == id) bodies.push_back(body);
    }
  }
  return bodies;
}

double read_angle(const std::vector<ByteSpan>& projection, std::uint64_t id) {
  const std::vector<ByteSpan> bodies = find_elements(projection, id);
  if (bodies.empty()) return 0;
  ByteReader reader(bodies[0]);
  return bodies[0].size() == sizeof(float)
             ? std::bit_cast<float>(reader.read_integer<std::uint32_t>())
             : std::bit_cast<double>(reader.read_integer<std::uint64_t>());
}

Pose read_pose(ByteSpan video) {
  const std::vector<ByteSpan> projection = find_elements({video}, kProjectionId);
  for (const ByteSpan type : find_elements(projection, kProjectionTypeId)) {
    // The pose of a spherical projection is a viewing direction.
    if (std::ranges::any_of(type, std::identity())) return {};
  }
  // The roll is counterclockwise, and follows the yaw, which mirrors the picture at 180 degrees.
  const bool is_mirrored = std::abs(read_angle(projection, kPoseYawId)) == 180;
  return {read_angle(projection, kPoseRollId) * (is_mirrored ? 1 : -1), is_mirrored};
}

/// Returns the pose of each video track, in order.
std::vector<Pose> read_matroska_poses(AVIOContext& input) {
  constexpr std::int64_t kMaxHeaderSize = 1 << 20;
  const std::int64_t header_end = avio_tell(&input);
  if (avio_seek(&input, 0, SEEK_SET) != 0) return {};
  Bytes header(std::min(header_end, kMaxHeaderSize));
  header.resize(std::max(avio_read(&input, header.data(), std::ssize(header)), 0));
  if (avio_seek(&input, header_end, SEEK_SET) < 0) throw_invalid_input("cannot seek in the input");
  std::vector<ByteSpan> elements{header};
  for (const std::uint64_t id : {kSegmentId, kTracksId, kTrackEntryId, kVideoId}) {
    elements = find_elements(elements, id);
  }
  std::vector<Pose> poses;
  std::ranges::transform(elements, std::back_inserter(poses), read_pose);
  return poses;
}

void set_display_matrix(AVStream& stream, Pose pose) {
  if (!std::isfinite(pose.clockwise_degrees) ||
      (pose.clockwise_degrees == 0 && !pose.is_mirrored) ||
      av_stream_get_side_data(&stream, AV_PKT_DATA_DISPLAYMATRIX, nullptr) != nullptr) {
    return;
  }
  auto* matrix = reinterpret_cast<std::int32_t*>(
      av_stream_new_side_data(&stream, AV_PKT_DATA_DISPLAYMATRIX, 9 * sizeof(std::int32_t)));
  if (matrix == nullptr) throw std::bad_alloc();
  av_display_rotation_set(matrix, pose.clockwise_degrees);
  av_display_matrix_flip(matrix, pose.is_mirrored ? 1 : 0, 0);
}

}  // namespace

void import_orientations(AVFormatContext& context) {
  std::vector<Pose> poses;
  if (context.iformat == av_find_input_format("matroska")) poses = read_matroska_poses(*context.pb);
  std::size_t video_index = 0;
  for (AVStream* stream : std::span(context.streams, context.nb_streams)) {
    if (stream->codecpar->codec_type != AVMEDIA_TYPE_VIDEO) continue;
    if (video_index < poses.size()) set_display_matrix(*stream, poses[video_index++]);
    if (const AVDictionaryEntry* tag = av_dict_get(stream->metadata, "rotate", nullptr, 0)) {
      set_display_matrix(*stream, {std::strtod(tag->value, nullptr)});
    }
  }
}

}  // namespace ridgecast::media
