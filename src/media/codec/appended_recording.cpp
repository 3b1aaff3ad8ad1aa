#include "media/codec/appended_recording.hpp"

namespace ridgecast::media {
namespace {

using namespace std::string_view_literals;

/// Bytes at a fixed distance from the start of every file of a format.
struct FileSignature {
  std::string_view format_name;
  std::string_view bytes;
  /// Other data has these bytes by chance, so FFmpeg must also recognise the format there.
  bool needs_probe = false;
};

constexpr std::string_view kMxfSignature =
    "\x06\x0e\x2b\x34\x02\x05\x01\x01\x0d\x01\x02\x01\x01\x02"sv;
constexpr std::array<FileSignature, 9> kContainerSignatures{{
    {"asf", "\x30\x26\xb2\x75\x8e\x66\xcf\x11"sv},
    {"avi", "AVI LIST"sv},
    {"flv", "FLV\1"sv, true},
    {"matroska,webm", "\x42\x86\x81\x01\x42\xf7\x81\x01"sv},
    {"mpeg", "\0\0\1\xba"sv, true},
    {"mxf", kMxfSignature},
    {"nut", "nut/multimedia container"sv},
    {"ogg", "OggS\0\2\0\0\0\0\0\0\0\0"sv},
    {"yuv4mpegpipe", "YUV4MPEG2 W"sv},
}};
/// Containers hold these too, so they count only outside a container's packets.
constexpr std::array<FileSignature, 2> kBitstreamSignatures{{
    {"h264", "\0\0\0\1\x67"sv, true},
    {"hevc", "\0\0\0\1\x40\1"sv, true},
}};
constexpr std::array<std::string_view, 5> kResynchronizingFormats{"h264", "hevc", "mpeg",
                                                                  "mpegvideo", "nut"};
/// Consecutive blocks of a search overlap by kProbeSize.
constexpr int kBlockSize = 1 << 16;
constexpr std::size_t kTransportPacketSize = 188;
/// This many sync bytes at the distance of a packet are MPEG-TS.
constexpr std::size_t kMinSyncByteCount = 10;

bool has_signature(std::span<const FileSignature> signatures, std::string_view format_name) {
  return std::ranges::count(signatures, format_name, &FileSignature::format_name) > 0;
}

/// Returns an empty name if FFmpeg recognises no format at the start of `text`.
std::string_view probe_format_name(std::string_view text) {
  const ByteSpan head = to_bytes(text.substr(0, kProbeSize));
  Bytes block(head.begin(), head.end());
  block.resize(head.size() + AVPROBE_PADDING_SIZE);
  const AVProbeData data{
      .filename = "", .buf = block.data(), .buf_size = static_cast<int>(head.size())};
  int score = AVPROBE_SCORE_RETRY;
  const AVInputFormat* format = av_probe_input_format2(&data, /*is_opened=*/1, &score);
  return format == nullptr ? "" : format->name;
}

bool starts_transport_stream(std::string_view text) {
  for (std::size_t index = 0; index < kMinSyncByteCount; ++index) {
    const std::size_t offset = index * kTransportPacketSize;
    if (offset + 1 >= text.size() || text[offset] != 'G' || text[offset + 1] == 'G') return false;
  }
  return true;
}

std::size_t find_signature(std::string_view text, const FileSignature& signature) {
  std::size_t index = text.find(signature.bytes);
  if (!signature.needs_probe) return index;
  while (index != std::string_view::npos &&
         probe_format_name(text.substr(index)) != signature.format_name) {
    // Each probe covers its block, so that a file full of signatures takes linear time.
    index = text.find(signature.bytes, index + kProbeSize / 8);
  }
  return index;
}

/// Returns the index of the start of any container in `text` but `ignored_format_name`, or npos.
std::size_t find_container(std::string_view text, std::string_view ignored_format_name) {
  constexpr std::size_t kBoxSizeLength = 4;
  std::size_t first_index = std::string_view::npos;
  for (const FileSignature& signature : kContainerSignatures) {
    if (signature.format_name != ignored_format_name)
      first_index = std::min(first_index, find_signature(text, signature));
  }
  for (std::size_t index = 0; index < std::min(first_index, text.size()); ++index) {
    const std::string_view rest = text.substr(index);
    // Only the last byte of the size of an `ftyp` box is not 0.
    const bool is_movie = rest.size() > kBoxSizeLength && rest.starts_with("\0\0\0"sv) &&
                          rest.substr(kBoxSizeLength).starts_with("ftyp");
    if (is_movie || (starts_transport_stream(rest) && probe_format_name(rest) == "mpegts"))
      return index;
  }
  return first_index;
}

/// Returns the index of the start of any recording in `text`, which has no packets, or npos.
std::size_t find_recording(std::string_view text) {
  std::size_t first_index = find_container(text, {});
  for (const FileSignature& signature : kBitstreamSignatures)
    first_index = std::min(first_index, find_signature(text, signature));
  return first_index;
}

/// Passes overlapping blocks from `offset` on to `find_index`, until it returns another than npos.
std::optional<std::int64_t> search_stream(
    AVIOContext& stream, std::int64_t offset,
    const std::function<std::size_t(std::string_view)>& find_index) {
  Bytes block(kBlockSize);
  for (; avio_seek(&stream, offset, SEEK_SET) >= 0; offset += kBlockSize - kProbeSize) {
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
    // The start code of MPEG-PS reads as a size, and the rest of its header as no printable type.
    const bool is_pack_header = box.size == 0x1ba && (box.type & 0xff00) < (' ' << 8);
    const bool is_valid =
        box.size >= kBoxHeaderSize && box.size <= file_size - box.offset && !is_pack_header;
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

bool starts_recording(ByteSpan block) {
  const std::string_view text = to_string_view(block);
  // Only the last byte of the size of an `ftyp` box is not 0.
  const std::size_t size_index = text.find_first_not_of('\0');
  if (size_index != std::string_view::npos && text.substr(size_index + 1).starts_with("ftyp"))
    return true;
  // Cameras append thumbnails, and taggers append ID3.
  const std::string_view format_name = probe_format_name(text);
  return format_name == "mpegts" || has_signature(kContainerSignatures, format_name) ||
         has_signature(kBitstreamSignatures, format_name);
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
  const std::string_view name = format.name;
  if (is_resynchronizing_format(name)) {
    const auto offset =
        search_stream(stream, 0, [&](std::string_view text) { return find_container(text, name); });
    // The positions of a parser's packets do not tell where the last one ends in the file.
    if (offset || name != "nut") return offset;
  }
  if (!has_signature(kContainerSignatures, name)) return std::nullopt;
  if (name == "mxf") {
    // The MXF demuxer reads on, with constant timestamps. The first header follows a short run-in.
    constexpr std::int64_t kMaxRunInSize = 1 << 16;
    const auto offset =
        search_stream(stream, std::min(end_offset, kMaxRunInSize),
                      [&](std::string_view text) { return text.find(kMxfSignature); });
    if (offset) return offset;
  }
  return search_stream(stream, end_offset, find_recording);
}

bool is_resynchronizing_format(std::string_view format_name) {
  return std::ranges::count(kResynchronizingFormats, format_name) > 0;
}

void PipedContainerScanner::add_bytes(ByteSpan bytes, std::int64_t offset) {
  if (recording_offset_) return;
  if (offset != block_offset_ + std::ssize(block_)) block_.clear();
  if (block_.empty()) block_offset_ = offset;
  block_ += to_string_view(bytes);
  if (block_.size() < kBlockSize) return;
  recording_offset_ = find_appended_recording();
  block_offset_ += std::ssize(block_) - kProbeSize;
  block_.erase(0, block_.size() - kProbeSize);
}

std::optional<std::int64_t> PipedContainerScanner::find_appended_recording() const {
  if (recording_offset_) return recording_offset_;
  const std::size_t index = find_container(block_, format_name_);
  if (index == std::string_view::npos) return std::nullopt;
  return block_offset_ + static_cast<std::int64_t>(index);
}

}  // namespace ridgecast::media
