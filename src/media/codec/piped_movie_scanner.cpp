#include "media/codec/piped_movie_scanner.hpp"

#include "base/wire.hpp"

namespace ridgecast::media {

void PipedMovieScanner::add_bytes(ByteSpan bytes, std::int64_t offset) {
  byte_count_ = std::max(byte_count_, offset + std::ssize(bytes));
  do {
    const std::int64_t index = box_offset_ + std::ssize(header_) - offset;
    if (index < 0 || index >= std::ssize(bytes)) continue;
    const ByteSpan rest = bytes.subspan(index);
    ByteWriter(header_).write_bytes(rest.first(std::min(rest.size(), kProbeSize - header_.size())));
  } while (skip_box());
}

bool PipedMovieScanner::skip_box() {
  constexpr std::uint64_t kMinBoxSize = 8;
  constexpr std::uint64_t kMaxBoxSize = std::uint64_t{1} << 48;
  ByteReader reader(header_);
  std::uint64_t size = reader.read_integer<std::uint32_t>();
  const std::string_view type = to_string_view(reader.read_bytes(4));
  if (size == 1) size = reader.read_integer<std::uint64_t>();
  const bool is_text =
      std::ranges::all_of(type, [](char code) { return code >= ' ' && code <= '~'; });
  if (!reader.is_valid() || !is_text || size < kMinBoxSize || size > kMaxBoxSize) return false;
  if (type == "ftyp") file_type_offset_ = box_offset_;
  fragment_offset_ = type == "moof" ? std::optional(box_offset_) : std::nullopt;
  box_offset_ += static_cast<std::int64_t>(size);
  header_.erase(header_.begin(), header_.begin() + std::min<std::size_t>(size, header_.size()));
  return true;
}

std::optional<std::int64_t> PipedMovieScanner::find_truncated_fragment() const {
  return box_offset_ > byte_count_ ? fragment_offset_ : std::nullopt;
}

std::optional<std::int64_t> PipedMovieScanner::find_appended_recording(
    std::int64_t end_offset) const {
  if (file_type_offset_ >= end_offset) return file_type_offset_;
  if (box_offset_ >= end_offset && starts_recording(header_)) return box_offset_;
  return std::nullopt;
}

}  // namespace ridgecast::media
