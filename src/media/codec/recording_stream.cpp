#include "media/codec/recording_stream.hpp"

#include <algorithm>

namespace ridgecast::media {
namespace {

constexpr int kStreamBufferSize = 32 << 10;

struct HistoryRange {
  std::deque<std::uint8_t>::const_iterator begin;
  std::int64_t size = 0;
  std::int64_t position = 0;
};

int read_history_range(void* opaque, std::uint8_t* buffer, int size) {
  HistoryRange& range = *static_cast<HistoryRange*>(opaque);
  const auto count = std::min<std::int64_t>(size, range.size - range.position);
  std::copy_n(range.begin + range.position, count, buffer);
  range.position += count;
  return count > 0 ? static_cast<int>(count) : AVERROR_EOF;
}

/// libavformat converts every relative position to an absolute one.
std::int64_t seek_history_range(void* opaque, std::int64_t offset, int whence) {
  HistoryRange& range = *static_cast<HistoryRange*>(opaque);
  if ((whence & AVSEEK_SIZE) != 0) return range.size;
  if (offset < 0 || offset > range.size) return AVERROR_EOF;
  range.position = offset;
  return offset;
}

}  // namespace

RecordingStream::RecordingStream(AVFormatContext& context, ReadHandler on_read)
    : input_(context.pb),
      stream_(create_stream(
          this,
          [](void* self, std::uint8_t* buffer, int size) {
            return static_cast<RecordingStream*>(self)->read_bytes(buffer, size);
          },
          [](void* self, std::int64_t offset, int whence) {
            return static_cast<RecordingStream*>(self)->seek_input(offset, whence);
          })),
      on_read_(std::move(on_read)),
      first_offset_(avio_tell(input_.get())) {
  stream_->seekable = input_->seekable;
  stream_->pos = first_offset_;
  context.pb = stream_.get();
  context.flags |= AVFMT_FLAG_CUSTOM_IO;
}

RecordingStream::StreamPtr RecordingStream::create_stream(void* opaque,
                                                          decltype(AVIOContext::read_packet) read,
                                                          decltype(AVIOContext::seek) seek) {
  auto* buffer = static_cast<std::uint8_t*>(av_malloc(kStreamBufferSize));
  return StreamPtr(avio_alloc_context(buffer, kStreamBufferSize, 0, opaque, read, nullptr, seek));
}

void RecordingStream::free_stream(AVIOContext** stream) {
  av_freep(&(*stream)->buffer);
  avio_context_free(stream);
}

int RecordingStream::read_bytes(std::uint8_t* buffer, int size) {
  int count = 0;
  while (count == 0) count = avio_read_partial(input_.get(), buffer, size);
  if (count > 0) {
    if (on_read_) on_read_(ByteSpan(buffer, count), first_offset_ + std::ssize(bytes_));
    bytes_.insert(bytes_.end(), buffer, buffer + count);
  }
  discard_bytes(first_offset_ + std::ssize(bytes_) - kMaxHistorySize);
  return count;
}

std::int64_t RecordingStream::seek_input(std::int64_t offset, int whence) {
  if ((whence & AVSEEK_SIZE) != 0) return avio_size(input_.get());
  const std::int64_t position = avio_seek(input_.get(), offset, whence);
  if (position >= 0) {
    bytes_.clear();
    first_offset_ = position;
  }
  return position;
}

void RecordingStream::discard_bytes(std::int64_t end_offset) {
  const auto count = std::clamp<std::int64_t>(end_offset - first_offset_, 0, std::ssize(bytes_));
  bytes_.erase(bytes_.begin(), bytes_.begin() + count);
  first_offset_ += count;
}

void RecordingStream::replay_bytes(std::int64_t end_offset, bool is_seekable,
                                   const std::function<void(AVIOContext&)>& read) const {
  HistoryRange range{bytes_.begin(),
                     std::clamp<std::int64_t>(end_offset - first_offset_, 0, std::ssize(bytes_))};
  read(*create_stream(&range, read_history_range, is_seekable ? seek_history_range : nullptr));
}

}  // namespace ridgecast::media
