#include "embed/session_reader.hpp"

#include "control/message.hpp"
#include "media/format/fragmented_mp4.hpp"
#include "runtime/failure.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kMaxUnreadCount = 16;

}  // namespace

SessionReader::SessionReader(EmbeddedNode& node, const ndn::Name& name) : node_(node) {
  node_.call_node([&](Node& core) { session_ = core.start_session(name, *this); });
}

SessionReader::~SessionReader() {
  node_.call_node([this](Node&) { session_.reset(); });
}

RidgecastStatus SessionReader::read_segment(Duration timeout, RidgecastSegment& output) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_for(lock, timeout, [this] { return !segments_.empty() || outcome_; })) {
    return RIDGECAST_TIMEOUT;
  }
  if (segments_.empty()) {
    get_or_throw(*outcome_);
    return RIDGECAST_END;
  }
  const ReadySegment ready = std::move(segments_.front());
  segments_.pop();
  lock.unlock();
  build_output(ready);
  output = {output_.data(), output_.size(), ready.number,
            static_cast<std::uint32_t>(ready.segment.layers.size())};
  return RIDGECAST_OK;
}

void SessionReader::build_output(const ReadySegment& ready) {
  output_.clear();
  if (!previous_key_) {
    // As in HLS, it serves later versions too: each VP9 key frame declares its picture size.
    output_ = media::build_init_segment(
        get_or_throw(media::decode_media_parameters(ready.stream->media_parameters)));
  } else if (previous_key_->stream == ready.stream->id && ready.number > previous_key_->segment) {
    timeline_index_ += ready.number - previous_key_->segment;
  } else {
    ++timeline_index_;
  }
  previous_key_ = SegmentKey{ready.stream->id, ready.number};
  ByteWriter(output_).write_bytes(get_or_throw(
      media::build_media_segment(control::assemble_layers(ready.segment), timeline_index_)));
}

void SessionReader::on_stream_resolved(const StreamPtr& stream) {
  const std::scoped_lock lock(mutex_);
  stream_ = stream;
}

void SessionReader::on_segment_ready(SegmentNumber number, const Segment& segment) {
  const std::scoped_lock lock(mutex_);
  if (segments_.size() == kMaxUnreadCount) {
    outcome_ = make_error(ErrorCode::quota_exceeded,
                          fmt::format("the app left {} segments unread", kMaxUnreadCount));
  }
  if (!outcome_) segments_.push({stream_, number, segment});
  changed_.notify_one();
}

void SessionReader::on_session_ended(const Result<>& result) {
  const std::scoped_lock lock(mutex_);
  if (!outcome_) outcome_ = result;
  changed_.notify_one();
}

}  // namespace ridgecast
