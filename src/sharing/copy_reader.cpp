#include "sharing/copy_reader.hpp"

#include <utility>

namespace ridgecast::sharing {
namespace {

constexpr Duration kRetransmissionTimeout = CopyReader::kSilenceTimeout / 3;
/// A needless repetition of the last few chunks costs little.
constexpr Duration kTailRetransmissionTimeout = CopyReader::kSilenceTimeout / 8;

}  // namespace

CopyReader::CopyReader(Scheduler& scheduler, PhoneChannel channel, ReadRequest request,
                       Callback<Bytes> on_done)
    : scheduler_(scheduler),
      channel_(std::move(channel)),
      request_(std::move(request)),
      on_done_(std::move(on_done)),
      timer_(scheduler, [this] { on_timer(); }) {
  request_.chunk_size = channel_.chunk_size;
  request_chunks();
}

void CopyReader::on_chunk(const CopyChunk& chunk) {
  if (chunk.upload_id != request_.upload_id || result_) return;
  if (copy_.empty()) {
    if (chunk.copy_size == 0 || chunk.copy_size > kMaxCopySize) {
      return finish_read(make_error(ErrorCode::not_found, "the phone has no usable copy"));
    }
    copy_.resize(chunk.copy_size);
    is_received_.resize((copy_.size() - 1) / channel_.chunk_size + 1);
  }
  const std::size_t offset = std::size_t{chunk.index} * channel_.chunk_size;
  if (offset >= copy_.size() || is_received_[chunk.index] ||
      chunk.bytes.size() != std::min<std::size_t>(channel_.chunk_size, copy_.size() - offset)) {
    return;
  }
  std::ranges::copy(chunk.bytes, &copy_[offset]);
  is_received_[chunk.index] = true;
  progressed_at_ = scheduler_.now();
  if (++received_count_ == is_received_.size()) return finish_read(std::move(copy_));
  if (outstanding_count_ > 0) --outstanding_count_;
  request_chunks();
}

bool CopyReader::is_overdue() const {
  return copy_.empty() && scheduler_.now() >= started_at_ + kRetransmissionTimeout;
}

void CopyReader::request_chunks() {
  const bool is_tail = is_received_.size() - received_count_ <= kMaxReadChunkCount / 2;
  timer_.start_after(std::clamp(started_at_ + kSegmentDuration - scheduler_.now(), Duration(0),
                                is_tail ? kTailRetransmissionTimeout : kRetransmissionTimeout));
  if (outstanding_count_ > kMaxReadChunkCount / 2) return;
  request_.chunk_indices.clear();
  for (; next_index_ < is_received_.size() && request_.chunk_indices.size() < kMaxReadChunkCount;
       ++next_index_) {
    if (!is_received_[next_index_]) request_.chunk_indices.push_back(next_index_);
  }
  outstanding_count_ += request_.chunk_indices.size();
  if (!request_.chunk_indices.empty()) channel_.send_message(request_);
}

void CopyReader::on_timer() {
  if (result_) return std::exchange(on_done_, {})(std::move(*result_).map(channel_.convert_copy));
  if (scheduler_.now() >=
      std::min(progressed_at_ + kSilenceTimeout, started_at_ + kSegmentDuration)) {
    return finish_read(make_error(ErrorCode::timeout, "the phone's upload timed out"));
  }
  if (!channel_.is_reliable) next_index_ = outstanding_count_ = 0;
  request_chunks();
}

void CopyReader::finish_read(Result<Bytes> result) {
  result_ = std::move(result);
  timer_.start_after(0s);
}

}  // namespace ridgecast::sharing
