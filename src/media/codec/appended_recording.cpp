#include "media/codec/appended_recording.hpp"

namespace ridgecast::media {
namespace {

using namespace std::string_view_literals;

/// By format, bytes near the start of every file that no later part repeats.
constexpr std::array<std::pair<std::string_view, std::string_view>, 5> kFileSignatures{
    {{"asf", "\x30\x26\xb2\x75\x8e\x66\xcf\x11"sv},
     {"avi", "AVI LIST"sv},
     {"flv", "FLV\1"sv},
     {"matroska,webm", "\x42\x86\x81\x01\x42\xf7\x81\x01"sv},
     {"mxf", "\x06\x0e\x2b\x34\x02\x05\x01\x01\x0d\x01\x02\x01\x01\x02"sv}}};
constexpr std::size_t kTransportPacketSize = 188;
/// This many sync bytes at the distance of a packet are MPEG-TS.
constexpr std::size_t kMinSyncByteCount = 10;

std::string_view get_file_signature(const AVInputFormat& format) {
  for (const auto& [name, signature] : kFileSignatures) {
    if (name == format.name) return signature;
  }
  return {};
}

bool starts_transport_stream(std::string_view text) {
  for (std::size_t index = 0; index < kMinSyncByteCount; ++index) {
    const std::size_t offset = index * kTransportPacketSize;
    if (offset + 1 >= text.size() || text[offset] != 'G' || text[offset + 1] == 'G') return false;
  }
  return true;
}

/// Returns the index of the start of any recording in `text`, or npos.
std::size_t find_any_signature(std::string_view text) {
  constexpr std::size_t kBoxSizeLength = 4;
  std::size_t first_index = std::string_view::npos;
  for (const auto& entry : kFileSignatures)
    first_index = std::min(first_index, text.find(entry.second));
  for (std::size_t index = 0; index < std::min(first_index, text.size()); ++index) {
    const std::string_view rest = text.substr(index);
    // Only the last byte of the size of an `ftyp` box is not 0.
    const bool is_movie = rest.size() > kBoxSizeLength && rest.starts_with("\0\0\0"sv) &&
                          rest.substr(kBoxSizeLength).starts_with("ftyp");
    if (is_movie || starts_transport_stream(rest)) return index;
  }
  return first_index;
}

/// Passes overlapping blocks from `offset` on to `find_index`, until it returns another than npos.
std::optional<std::int64_t> search_stream(
    AVIOContext& stream, std::int64_t offset,
    const std::function<std::size_t(std::string_view)>& find_index) {
  constexpr int kBlockSize = 1 << 16;
  Bytes block(kBlockSize);
  for (; avio_seek(&stream, offset, SEEK_SET) >= 0;
       offset += kBlockSize - kMinSyncByteCount * kTransportPacketSize) {
    const int count = std::max(avio_read(&stream, block.data(), kBlockSize), 0);
    const std::size_t index = find_index(to_string_view(ByteSpan(block).first(count)));
    if (index != std::string_view::npos) return offset + index;
    if (count < kBlockSize) break;
  }
  return std::nullopt;
}

constexpr std::int64_t kBoxHeaderSize = 8;

struct BoxHeader {
  std::int64_t offset = 0;
  std::int64_t size = 0;
  std::uint32_t type = 0;
};

/// Returns the first box at or after `first_offset` that has `type` or an invalid size, among those
/// that follow each other from `start_offset` on.
std::optional<BoxHeader> find_box(AVIOContext& stream, std::int64_t first_offset,
                                  std::uint32_t type, std::int64_t start_offset = 0) {
  const std::int64_t file_size = avio_size(&stream);
  for (BoxHeader box{.offset = start_offset};
       box.offset < file_size && avio_seek(&stream, box.offset, SEEK_SET) >= 0;
       box.offset += box.size) {
    box.size = avio_rb32(&stream);
    box.type = avio_rl32(&stream);
    if (box.size == 1) box.size = static_cast<std::int64_t>(avio_rb64(&stream));
    const bool is_valid = box.size >= kBoxHeaderSize && box.size <= file_size - box.offset;
    if (box.offset >= first_offset && (box.type == type || !is_valid)) return box;
    if (!is_valid) break;
  }
  return std::nullopt;
}

Bytes read_probe_block(AVIOContext& stream, std::int64_t offset) {
  Bytes block(kProbeSize);
  avio_seek(&stream, offset, SEEK_SET);
  block.resize(std::max(avio_read(&stream, block.data(), kProbeSize), 0));
  return block;
}

/// A box may embed a preview file, so only those at the top level count.
std::optional<std::int64_t> find_file_after_movie(AVIOContext& stream, std::int64_t first_offset) {
  constexpr std::uint32_t kType = MKTAG('f', 't', 'y', 'p');
  const auto box = find_box(stream, first_offset, kType);
  const bool is_found =
      box && (box->type == kType || starts_recording(read_probe_block(stream, box->offset)));
  return is_found ? std::optional(box->offset) : std::nullopt;
}

bool is_fragmented(AVIOContext& stream) {
  constexpr std::uint32_t kExtensionType = MKTAG('m', 'v', 'e', 'x');
  const auto movie = find_box(stream, 0, MKTAG('m', 'o', 'o', 'v'));
  if (!movie) return false;
  const auto extension = find_box(stream, 0, kExtensionType, movie->offset + kBoxHeaderSize);
  return extension && extension->type == kExtensionType;
}

}  // namespace

bool starts_recording(Bytes block) {
  const auto size = static_cast<int>(block.size());
  block.resize(size + AVPROBE_PADDING_SIZE);
  const AVProbeData data{.filename = "", .buf = block.data(), .buf_size = size};
  const std::string_view text = to_string_view(block);
  // Only the last byte of the size of an `ftyp` box is not 0.
  const std::size_t size_index = text.find_first_not_of('\0');
  if (size_index != std::string_view::npos && text.substr(size_index + 1).starts_with("ftyp"))
    return true;
  int score = AVPROBE_SCORE_RETRY;
  const AVInputFormat* format = av_probe_input_format2(&data, /*is_opened=*/1, &score);
  // Cameras append thumbnails, and taggers append ID3.
  return format != nullptr &&
         (format == av_find_input_format("mpegts") || !get_file_signature(*format).empty());
}

std::optional<std::int64_t> find_damaged_fragment(AVIOContext& stream, std::int64_t end_offset) {
  // Some programs pad a file to a whole disk block, or append a tag.
  constexpr std::int64_t kMaxTrailerSize = 4096;
  constexpr std::uint32_t kIndexType = MKTAG('m', 'f', 'r', 'a');
  if (!is_fragmented(stream)) return std::nullopt;
  const auto box = find_box(stream, end_offset, kIndexType);
  // A last box may leave its size 0.
  if (!box || box->type == kIndexType || box->type == MKTAG('f', 'r', 'e', 'e'))
    return std::nullopt;
  const bool is_fragment =
      box->type == MKTAG('m', 'o', 'o', 'f') || box->type == MKTAG('m', 'd', 'a', 't');
  const bool is_trailer = !is_fragment && avio_size(&stream) - box->offset <= kMaxTrailerSize;
  return is_trailer ? std::nullopt : std::optional(box->offset);
}

std::optional<std::int64_t> find_appended_recording(const AVInputFormat& format,
                                                    AVIOContext& stream, std::int64_t end_offset) {
  if (stream.seekable == 0) return std::nullopt;
  if (&format == av_find_input_format("mp4")) return find_file_after_movie(stream, end_offset);
  const std::string_view signature = get_file_signature(format);
  if (signature.empty() && &format != av_find_input_format("ogg")) return std::nullopt;
  if (&format == av_find_input_format("mxf")) {
    // The MXF demuxer reads on, with constant timestamps. The first header follows a short run-in.
    constexpr std::int64_t kMaxRunInSize = 1 << 16;
    const auto offset = search_stream(stream, std::min(end_offset, kMaxRunInSize),
                                      [&](std::string_view text) { return text.find(signature); });
    if (offset) return offset;
  }
  return search_stream(stream, end_offset, find_any_signature);
}

}  // namespace ridgecast::media
