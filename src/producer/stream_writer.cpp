#include "producer/stream_writer.hpp"

#include <fmt/format.h>

#include "custody/segment_keys.hpp"
#include "media/format/thinned_base.hpp"

namespace ridgecast::producer {
namespace {

constexpr std::size_t kMaxWaitingBytes = 256 << 20;
/// A day of video. It bounds the obligations that one cut creates.
constexpr SegmentNumber kMaxCutSegmentCount = 43'200;
/// 30 s.
constexpr SegmentNumber kMaxUnreachableCount = 15;
/// The revisions that a writer can sign after select_version(): one in update_schedule(), and the
/// final one.
constexpr std::uint32_t kMaxUnseenRevisionCount = 2;

}  // namespace

bool is_isolated(const NeighborView& neighbors) {
  return std::ranges::none_of(neighbors.list_neighbors(), [](const NeighborInfo& info) {
    return info.certificate->role == KeyRole::pole;
  });
}

StreamWriter::StreamWriter(const CustodyContext& context, Handover& handover,
                           PublishRequest request, std::size_t packet_size)
    : context_(context),
      handover_(handover),
      request_(std::move(request)),
      packet_size_(packet_size) {}

void StreamWriter::open_stream(const Result<std::uint64_t>& version) {
  StreamDescription& description = request_.description;
  description.revision = 0;
  description.origin = context_.identity.get_id();
  description.published_at = std::max(context_.environment.read_wall_clock(), 0s);
  description.retain_until.reset();
  description.retention = request_.retention;
  if (request_.retention) description.retain_until = description.published_at + *request_.retention;
  description.next_segment = 0;
  started_at_ = context_.environment.now();
  if (!description.cut) description.segment_count.reset();
  fail_on_error(version.map([&](std::uint64_t value) { description.version = value; })
                    .and_then([&] { return description.cut ? resolve_cut() : Result<>(); })
                    .and_then([&] { return sign_description(); })
                    .and_then([&] { return is_clip() ? Result<>() : start_feed(); })
                    .and_then([&] { return write_waiting_segments(); }));
  try_commit_stream();
}

void StreamWriter::reopen_feed(const StreamPtr& stream, SegmentNumber acknowledged_count,
                               bool is_length_signed) {
  stream_ = stream;
  is_record_published_ = true;
  written_count_ = handed_over_count_ =
      std::min(acknowledged_count, stream->segment_count.value_or(kAnySegment));
  handover_.add_acknowledged_segments(stream->id, written_count_);
  if (!is_length_signed) return;
  extend_feed(*stream->segment_count);
  is_finished_ = true;
  commit_stream();
}

void StreamWriter::commit_signed_cut(const StreamPtr& cut) {
  if (!fail_on_error(resolve_cut())) return;
  stream_ = cut;
  is_finished_ = true;
  commit_stream();
}

void StreamWriter::finish_interrupted_feed(const StreamDescription& description) {
  if (!is_open_feed()) return;
  extend_feed(*description.segment_count);
  request_.description.previous_revision =
      std::max(request_.description.revision, description.revision);
  // Poles may hold revisions that neither the client nor this node's disk has.
  request_.description.revision =
      std::max(request_.description.revision, description.revision + kMaxUnseenRevisionCount);
  finish_stream(description.duration);
}

void StreamWriter::end_feed_as_successor() {
  if (!is_open_feed()) return;
  if (const auto last_segment = context_.store.find_last_segment(stream_->id))
    extend_feed(*last_segment + 1);
  is_finished_ = is_commit_started_ = is_publication_saved_ = true;
  const Identity& signer = request_.publisher;
  Directory& directory = context_.directory;
  is_committed_ =
      fail_on_error(sign_feed_end({.name = stream_->name,
                                   .version = stream_->version,
                                   .segment_count = written_count_,
                                   .is_from_successor = true},
                                  signer)
                        .and_then([&](const Buffer& record) {
                          return directory.publish_record(record, signer.certificate->packet);
                        })
                        .and_then([&] { return directory.find_stream(stream_->id); })
                        .map([&](const StreamPtr& ended) { stream_ = ended; }))
          .has_value();
}

void StreamWriter::extend_feed(SegmentNumber segment_count) {
  for (; written_count_ < segment_count; ++written_count_) {
    if (context_.store.get_layer_count({stream_->id, written_count_}) < stream_->layer_kbps.size())
      volatile_segments_.insert(written_count_);
  }
  handover_.add_segments(*stream_, handed_over_count_, written_count_ - handed_over_count_);
  handed_over_count_ = written_count_;
}

Result<> StreamWriter::resolve_cut() {
  StreamDescription& description = request_.description;
  const auto source = context_.directory.find_stream(description.cut->source);
  if (!source) return tl::unexpected(source.error());
  const std::uint64_t first = description.cut->first_segment;
  const SegmentNumber count = description.segment_count.value_or(0);
  if (count == 0 || count > kMaxCutSegmentCount ||
      first + count > (*source)->segment_count.value_or(kAnySegment)) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("cannot cut {} segments from segment {} of {}: expected 1 to {} "
                                  "segments that lie within the source",
                                  count, first, (*source)->name.to_uri(), kMaxCutSegmentCount));
  }
  const SegmentKey start = custody::get_stored_key(**source, first);
  for (SegmentNumber segment = start.segment; segment < start.segment + count; ++segment) {
    if (!context_.directory.is_segment_expired({start.stream, segment})) continue;
    return make_error(ErrorCode::withdrawn, fmt::format("segment {} of {} has expired", segment,
                                                        (*source)->name.to_uri()));
  }
  if (!can_reach_segments(start, count)) {
    return make_error(ErrorCode::not_ready,
                      fmt::format("cannot cut {}: this node does not store the segments, and has "
                                  "no pole in range",
                                  (*source)->name.to_uri()));
  }
  std::vector<StreamId> parents = ((*source)->cut ? (*source)->cut : description.cut)->parents;
  if ((*source)->cut) parents.push_back((*source)->id);
  description.cut = {start.stream, start.segment, std::move(parents)};
  description.kind = StreamKind::clip;
  description.layer_kbps = (*source)->layer_kbps;
  written_count_ = count;
  return {};
}

bool StreamWriter::can_reach_segments(SegmentKey first, SegmentNumber count) const {
  if (!is_isolated(context_.neighbors)) return true;
  const auto source = context_.directory.find_stream(first.stream);
  if (source && context_.routes.find_route((*source)->origin)) return true;
  for (SegmentKey key = first; key.segment < first.segment + count; ++key.segment) {
    if (context_.store.get_layer_count(key) == 0) return false;
  }
  return true;
}

Result<> StreamWriter::sign_description() {
  return sign_stream(request_.description, request_.publisher).map([&](const StreamPtr& stream) {
    stream_ = stream;
  });
}

Result<> StreamWriter::start_feed() {
  revised_at_ = context_.environment.now();
  revised_at_wall_time_ = context_.environment.read_wall_clock();
  was_revised_in_isolation_ = is_isolated(context_.neighbors);
  // A pole's key covers no name, so with a new one it could not end this feed.
  if (context_.identity.certificate->role == KeyRole::pole) {
    const FeedEnd feed_end{.name = stream_->name,
                           .version = stream_->version,
                           .is_lower_bound = true,
                           .is_from_successor = true};
    if (const auto record = sign_feed_end(feed_end, request_.publisher))
      handover_.save_presigned_end(stream_->id, *record);
  }
  handover_.save_publication(
      stream_, std::bind_front(&StreamWriter::on_publication_saved, shared_from_this()));
  return publish_record();
}

Result<> StreamWriter::update_schedule() {
  StreamDescription& description = request_.description;
  const Duration scheduled_time = (written_count_ - description.next_segment) * kSegmentDuration;
  // The node's clock stands still while a hypervisor pauses it. A step of the wall clock costs only
  // a revision.
  const Duration elapsed_time =
      std::max<Duration>(context_.environment.now() - revised_at_,
                         context_.environment.read_wall_clock() - revised_at_wall_time_);
  // Poles time a revision from when it reaches them. A backlog moves the schedule for good.
  if (written_count_ != backlog_last_segment_ &&
      std::chrono::abs(elapsed_time - scheduled_time) <=
          get_schedule_tolerance(description.revision) &&
      (!was_revised_in_isolation_ || is_isolated(context_.neighbors))) {
    return {};
  }
  ++description.revision;
  description.next_segment = written_count_;
  return fail_on_error(sign_description().and_then([&] { return start_feed(); }));
}

bool StreamWriter::check_shadowed() {
  const Directory& directory = context_.directory;
  if (!stream_ || !is_open_feed()) return false;
  const auto in_force = directory.find_stream(stream_->id);
  if (!in_force) return false;
  // A copy of the key has signed a revision, whose schedule would decide when later segments
  // expire.
  if ((*in_force)->revision >= stream_->revision &&
      !std::ranges::equal((*in_force)->packet, stream_->packet)) {
    return true;
  }
  const auto head = directory.find_head(stream_->name);
  if (!head || head->version <= stream_->version || head->version >= kMinImplausibleVersion)
    return false;
  const auto other = directory.find_stream(compute_stream_id(stream_->name, head->version));
  const bool is_unreachable =
      other && (*other)->is_running_feed() && (*other)->origin != stream_->origin &&
      !is_isolated(context_.neighbors) && !context_.routes.find_route((*other)->origin);
  unreachable_count_ = is_unreachable ? unreachable_count_ + 1 : 0;
  // The margin keeps two cameras from each taking the other to be the earlier.
  return head->has_ended || unreachable_count_ > kMaxUnreachableCount ||
         head->age > context_.environment.now() - started_at_ + kSegmentDuration;
}

Result<> StreamWriter::write_waiting_segments() {
  for (const auto& payloads : std::exchange(waiting_segments_, {})) {
    if (Result<> result = write_segment(payloads); !result) return result;
  }
  return {};
}

Result<> StreamWriter::check_writable() const {
  if (error_) return tl::unexpected(*error_);
  if (is_finished_) return make_error(ErrorCode::invalid_input, "the stream is already finished");
  return {};
}

Result<> StreamWriter::check_key_expiry() const {
  const Certificate& certificate = *request_.publisher.certificate;
  if (certificate.not_after >= context_.trust.get_site_time()) return {};
  return make_error(
      ErrorCode::unauthorized,
      fmt::format("the key '{}' has expired, so {} {}", certificate.label,
                  request_.description.name.to_uri(),
                  is_record_published_ ? fmt::format("ends after {} segments", written_count_)
                                       : "is not published"));
}

Result<> StreamWriter::append_segment(std::vector<Bytes> payloads, SegmentNumber backlog_count) {
  if (Result<> result = check_writable(); !result) return result;
  if (Result<> result = fail_on_error(check_key_expiry()); !result) return result;
  const StreamDescription& description = request_.description;
  if (description.cut) return make_error(ErrorCode::invalid_input, "a cut takes no segments");
  if (payloads.size() != description.layer_kbps.size()) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("the segment has {} layers; expected {}", payloads.size(),
                                  description.layer_kbps.size()));
  }
  if (stream_) {
    if (backlog_count > 0 && !is_clip()) {
      backlog_last_segment_ = written_count_ + backlog_count;
      context_.transport.record_camera_backlog(stream_, *backlog_last_segment_);
    }
    return (is_clip() ? Result<>() : update_schedule()).and_then([&] {
      return write_segment(payloads);
    });
  }
  if (waiting_bytes_ > kMaxWaitingBytes) {
    return make_error(ErrorCode::not_ready, "the node is still catching up with the directory");
  }
  for (const Bytes& payload : payloads) waiting_bytes_ += payload.size();
  waiting_segments_.push_back(std::move(payloads));
  return {};
}

Result<Segment> StreamWriter::package_payloads(SegmentNumber number,
                                               std::span<const Bytes> payloads) const {
  const Bytes thinned_payload = media::thin_base_payload(payloads.front()).value_or(Bytes());
  const auto package_with_size = [&](std::size_t packet_size) {
    return package_thinnable_segment(*stream_, number, payloads, thinned_payload,
                                     request_.publisher, packet_size);
  };
  auto segment = package_with_size(packet_size_);
  if (segment || packet_size_ >= kDefaultPacketSize) return segment;
  // A link fragments packets above its MTU, so a small MTU must not limit what can be published.
  return package_with_size(kDefaultPacketSize);
}

Result<> StreamWriter::write_segment(std::span<const Bytes> payloads) {
  const auto segment = package_payloads(written_count_, payloads);
  if (!segment) return tl::unexpected(segment.error());
  ++written_count_;
  if (!is_clip()) ++handed_over_count_;
  return store_segment(*segment);
}

Result<> StreamWriter::resend_segment(SegmentKey key, std::span<const Bytes> payloads) {
  if (error_) return tl::unexpected(*error_);
  if (is_writing_stream(key.stream) &&
      stream_->publisher->public_key.get_id() != request_.publisher.get_id()) {
    return make_error(
        ErrorCode::unauthorized,
        fmt::format(
            "segment {} of {} is lost, and only this node's previous key could sign it again",
            key.segment, stream_->versioned_name.to_uri()));
  }
  if (is_clip() || !is_writing_stream(key.stream) || key.segment >= written_count_ ||
      payloads.size() != stream_->layer_kbps.size()) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("this publication has no live segment {} with {} layers",
                                  key.segment, payloads.size()));
  }
  return package_payloads(key.segment, payloads).and_then([&](const Segment& segment) {
    return store_segment(segment);
  });
}

Result<> StreamWriter::store_segment(const Segment& segment) {
  const SegmentNumber number = segment.manifest->key.segment;
  const Result<> stored = context_.store.store_segment(
      segment, std::bind_front(&StreamWriter::on_segment_synced, shared_from_this(), number));
  if (stored) ++unsynced_count_;
  if (is_clip()) {
    context_.store.pin_segment({stream_->id, pinned_count_++});
  } else {
    volatile_segments_.insert(number);
    context_.transport.insert_segment(stream_, segment);
    handover_.add_segments(*stream_, number, 1);
  }
  on_storage_result(stored);
  return is_clip() ? stored : Result<>();
}

void StreamWriter::on_segment_synced(SegmentNumber number, const Result<unsigned>& layer_count) {
  --unsynced_count_;
  if (layer_count.value_or(0) == stream_->layer_kbps.size()) volatile_segments_.erase(number);
  on_storage_result(layer_count.map([](unsigned) {}));
  try_commit_stream();
}

void StreamWriter::on_publication_saved(const Result<>& result) {
  is_publication_saved_ |= result.has_value();
  on_storage_result(result);
}

void StreamWriter::on_storage_result(const Result<>& result) {
  if (is_clip()) {
    fail_on_error(result);
  } else if (!result) {
    // The feed stays on air, and poles can still take its segments from the cache.
    storage_warning_ = result.error().message;
  }
}

Result<> StreamWriter::finish_stream(Duration duration) {
  if (Result<> result = check_writable(); !result) return result;
  if (is_clip() && !request_.description.cut && written_count_ + waiting_segments_.size() == 0) {
    return make_error(ErrorCode::invalid_input, "a clip needs at least one segment");
  }
  request_.description.duration = duration;
  is_finished_ = true;
  try_commit_stream();
  return {};
}

void StreamWriter::try_commit_stream() {
  if (!is_finished_ || is_commit_started_ || !stream_ || error_) return;
  // A feed's segments are already on air, and poles take them from the cache if the disk stalls.
  if (is_clip() && unsynced_count_ > 0) return;
  if (!fail_on_error(check_key_expiry())) return;
  request_.description.segment_count = written_count_;
  if (!is_clip()) ++request_.description.revision;
  if (fail_on_error(sign_description())) commit_stream();
}

void StreamWriter::commit_stream() {
  is_commit_started_ = true;
  handover_.add_segments(*stream_, handed_over_count_, written_count_ - handed_over_count_);
  handed_over_count_ = written_count_;
  unpin_clip_segments();
  handover_.save_publication(stream_, [this, self = shared_from_this()](const Result<>& result) {
    on_publication_saved(result);
    is_committed_ = !error_ && (!is_clip() || fail_on_error(publish_record()));
  });
  if (!is_clip()) fail_on_error(publish_record());
}

Result<> StreamWriter::publish_record() {
  return context_.directory.publish_record(stream_->packet, stream_->publisher->packet).map([&] {
    const auto on_record_published = request_.on_record_published;
    if (!std::exchange(is_record_published_, true) && on_record_published)
      on_record_published(stream_);
  });
}

void StreamWriter::publish_feed_end() {
  const Identity& signer = context_.identity;
  if (const auto record = sign_feed_end({stream_->name, stream_->version, written_count_}, signer))
    context_.directory.publish_record(*record, signer.certificate->packet);
}

void StreamWriter::close_writer() {
  request_.on_record_published = {};
  if (is_clip() && !is_finished_) {
    fail_on_error(make_error(ErrorCode::invalid_input, "the clip was not finished"));
  }
}

Result<> StreamWriter::fail_on_error(const Result<>& result) {
  if (result || error_) return result;
  error_ = result.error();
  if (!is_clip() && is_record_published_ && !check_key_expiry()) publish_feed_end();
  unpin_clip_segments();
  if (is_clip() && std::exchange(handed_over_count_, 0) > 0) {
    handover_.discard_segments(stream_->id);
  }
  return result;
}

void StreamWriter::unpin_clip_segments() {
  while (pinned_count_ > 0) context_.store.unpin_segment({stream_->id, --pinned_count_});
}

PublicationStatus StreamWriter::get_status() const {
  PublicationStatus status;
  if (stream_) status = handover_.get_status(stream_, handed_over_count_, is_committed_);
  status.packet_size = packet_size_;
  status.segment_count = written_count_ + waiting_segments_.size();
  if (!is_clip() && is_publication_saved_) {
    const auto first_volatile = volatile_segments_.lower_bound(status.leading_acknowledged_count);
    status.durable_count =
        first_volatile == volatile_segments_.end() ? written_count_ : *first_volatile;
  }
  if (!storage_warning_.empty()) status.storage_warning = storage_warning_;
  if (error_) status.error = error_;
  return status;
}

}  // namespace ridgecast::producer
