#include "producer/producer.hpp"

#include <fmt/format.h>

#include <deque>

#include "directory/running_feeds.hpp"
#include "producer/feed_recovery.hpp"
#include "producer/stream_writer.hpp"
#include "producer/version.hpp"

namespace ridgecast {
namespace producer {
namespace {

constexpr Duration kReadinessPollInterval = 50ms;
constexpr Duration kFeedSourceLifetime = 1h;
constexpr Duration kSourceReviewDelay = 1s;
/// Two weeks of video. It bounds the obligations that finish_interrupted_feed() creates.
constexpr SegmentNumber kMaxUnacknowledgedCount = 14 * 43'200;

std::size_t choose_packet_size(const MessageLink& link) {
  std::size_t packet_size = kDefaultPacketSize;
  for (std::size_t face = 0; face < link.get_face_count(); ++face) {
    packet_size = std::min(packet_size, link.get_properties(face).mtu - kBlockFrameOverhead);
  }
  return packet_size;
}

class NodeProducer final : public Producer {
 public:
  NodeProducer(const CustodyContext& context, const MessageLink& link,
               InventoryService& inventory_service)
      : context_(context),
        link_(link),
        feed_recovery_(context_, handover_, inventory_service, [this](StreamId stream) {
          const auto writer = find_writer(stream);
          return writer && writer->is_open_feed();
        }) {
    inventory_service.set_segment_counter(std::bind_front(&NodeProducer::count_segments, this));
    inventory_service.set_abandonment_check(std::bind_front(&NodeProducer::is_abandoned, this));
    context.transport.set_segment_counter(std::bind_front(&NodeProducer::count_segments, this));
    source_timer_.start_after(kSourceReviewDelay);
  }

  Result<std::unique_ptr<Publication>> start_publication(PublishRequest request) override {
    const auto trial_stream = sign_trial_stream(request.description, request.publisher);
    if (!trial_stream) return tl::unexpected(trial_stream.error());

    const auto writer = create_writer(std::move(request));
    if (const auto error = writer->get_status().error) return tl::unexpected(*error);
    return std::make_unique<PublicationHandle>(*this, writer);
  }

  Result<std::unique_ptr<Publication>> publish_signed_cut(const StreamPtr& cut) override {
    const auto writer =
        register_writer({.description = *cut, .publisher = {.certificate = cut->publisher}});
    writer->commit_signed_cut(cut);
    if (const auto error = writer->get_status().error) return tl::unexpected(*error);
    return std::make_unique<PublicationHandle>(*this, writer);
  }

  Result<std::unique_ptr<Publication>> finish_interrupted_feed(const StreamDescription& description,
                                                               const Identity& publisher,
                                                               SegmentNumber acknowledged_count,
                                                               std::size_t packet_size) override {
    if (description.kind != StreamKind::live || description.cut ||
        description.segment_count.value_or(kAnySegment) - acknowledged_count >
            kMaxUnacknowledgedCount) {
      return make_error(ErrorCode::invalid_input,
                        fmt::format("expected a feed whose segment_count exceeds "
                                    "acknowledged_count {} by 0 to {}",
                                    acknowledged_count, kMaxUnacknowledgedCount));
    }
    const auto trial_stream = sign_trial_stream(description, publisher);
    if (!trial_stream) return tl::unexpected(trial_stream.error());
    std::shared_ptr<StreamWriter> writer = find_writer((*trial_stream)->id);
    const Result<StreamPtr> known =
        writer ? writer->get_stream() : find_signed_stream((*trial_stream)->id);
    if (!known && known.error().code != ErrorCode::not_found) return tl::unexpected(known.error());
    const StreamPtr stream = known.value_or(*trial_stream);
    const bool is_origin = stream->origin == context_.identity.get_id();
    const bool has_key = stream->publisher->public_key.get_id() == publisher.get_id();
    // The node's key may have been renewed since it began the feed.
    if (is_origin ? !has_key : !known || !feed_recovery_.is_saved(stream->id)) {
      return make_error(ErrorCode::unauthorized,
                        stream->versioned_name.to_uri() + " was begun by another node or key");
    }
    if (!writer) {
      writer = register_writer({.description = *stream, .publisher = publisher}, packet_size);
      // list_publications() keeps the feed's running version last.
      std::rotate(writers_.begin(), writers_.end() - 1, writers_.end());
      writer->reopen_feed(stream, acknowledged_count, known && stream->segment_count);
    }
    has_key ? writer->finish_interrupted_feed(description) : writer->end_feed_as_successor();
    if (std::ranges::none_of(lock_writers(), [&](const auto& other) {
          return other->is_open_feed() && other->get_description().name == description.name;
        })) {
      erase_feed_source(description.name);
    }
    return std::make_unique<PublicationHandle>(*this, writer);
  }

  bool confirm_publication(StreamId id, const Certificate& publisher) override {
    return handover_.confirm_publication(id, publisher);
  }

  Result<> renew_retention(StreamId id, const Identity& publisher) override {
    return find_signed_stream(id).and_then([&](const StreamPtr& clip) -> Result<> {
      if (clip->kind != StreamKind::clip || !clip->retention) return {};
      StreamDescription description = *clip;
      ++description.revision;
      return sign_stream(description, publisher).and_then([&](const StreamPtr& renewed) {
        return context_.directory.publish_record(renewed->packet, renewed->publisher->packet)
            .map([&] { handover_.save_publication(renewed, [](const Result<>&) {}); });
      });
    });
  }

  std::vector<PublicationStatus> list_publications() const override {
    std::vector<PublicationStatus> statuses = handover_.list_saved_publications();
    for (const auto& writer : lock_writers()) {
      PublicationStatus status = writer->get_status();
      std::erase_if(statuses, [&](const PublicationStatus& saved) {
        return saved.stream && status.stream && saved.stream->id == status.stream->id;
      });
      statuses.push_back(std::move(status));
    }
    return statuses;
  }

  std::vector<FeedSource> list_feed_sources() const override {
    std::vector<FeedSource> sources = feed_sources_;
    std::erase_if(sources, [this](const FeedSource& source) {
      return source.last_segment_at + kFeedSourceLifetime < context_.environment.now() ||
             (source.stream && is_stopped_by_operator(*source.stream));
    });
    return sources;
  }

 private:
  /// A client's handle. The writer outlives it for as long as it has work left.
  class PublicationHandle final : public Publication {
   public:
    PublicationHandle(NodeProducer& producer, std::shared_ptr<StreamWriter> writer)
        : producer_(producer.self_), writer_(std::move(writer)) {}
    ~PublicationHandle() override {
      if (const auto producer = producer_.lock()) (*producer)->close_writer(writer_);
    }

    StreamPtr select_version() override {
      if (!std::exchange(is_version_selected_, true) && writer_->check_shadowed()) {
        PublishRequest request = writer_->get_request();
        request.description.first_version =
            request.description.first_version.value_or(request.description.version);
        const auto previous =
            std::exchange(writer_, (*producer_.lock())->create_writer(std::move(request)));
        earlier_duration_ += previous->get_nominal_duration();
        previous->finish_stream(previous->get_nominal_duration());
        earlier_writers_.push_back(previous);
      }
      return writer_->get_stream();
    }

    Result<> append_segment(std::vector<Bytes> payloads, bool is_source_lost,
                            SegmentNumber backlog_count, std::optional<FeedDelay> delay) override {
      if (writer_->is_open_feed()) {
        (*producer_.lock())->record_feed_segment(*writer_, is_source_lost, delay);
      }
      select_version();
      is_version_selected_ = false;
      if (delay && writer_->is_open_feed()) {
        const CustodyContext& context = (*producer_.lock())->context_;
        context.transport.record_capture_time(writer_->get_stream(),
                                              context.environment.now() - delay->duration);
      }
      return writer_->append_segment(std::move(payloads), backlog_count);
    }

    Result<> resend_segment(SegmentKey key, std::span<const Bytes> payloads) override {
      for (const auto& writer : earlier_writers_) {
        if (writer->is_writing_stream(key.stream)) return writer->resend_segment(key, payloads);
      }
      return writer_->resend_segment(key, payloads);
    }

    Result<> finish_stream(Duration duration) override {
      (*producer_.lock())->erase_feed_source(writer_->get_description().name);
      return writer_->finish_stream(duration - std::min(duration, earlier_duration_));
    }

    PublicationStatus get_status() const override {
      PublicationStatus status = writer_->get_status();
      for (const auto& writer : earlier_writers_) {
        if (!status.is_safe_to_leave) break;
        PublicationStatus earlier = writer->get_status();
        const bool is_withdrawn = earlier.error && earlier.error->code == ErrorCode::withdrawn;
        if (!earlier.is_safe_to_leave && !is_withdrawn) status = std::move(earlier);
      }
      return status;
    }

   private:
    std::weak_ptr<NodeProducer*> producer_;
    std::shared_ptr<StreamWriter> writer_;
    /// The feed's earlier versions, and their total length.
    std::vector<std::shared_ptr<StreamWriter>> earlier_writers_;
    Duration earlier_duration_{};
    bool is_version_selected_ = false;
  };

  Result<StreamPtr> sign_trial_stream(const StreamDescription& description,
                                      const Identity& publisher) {
    return context_.trust.add_certificate(publisher.certificate->packet).and_then([&](const auto&) {
      return sign_stream(description, publisher);
    });
  }

  /// Returns the directory's record of `id` without a length that other records have given it.
  Result<StreamPtr> find_signed_stream(StreamId id) const {
    return context_.directory.find_stream(id).and_then(
        [](const StreamPtr& stream) { return verify_stream(stream->packet, stream->publisher); });
  }

  std::shared_ptr<StreamWriter> register_writer(PublishRequest request,
                                                std::size_t packet_size = 0) {
    auto writer =
        std::make_shared<StreamWriter>(context_, handover_, std::move(request),
                                       packet_size != 0 ? packet_size : choose_packet_size(link_));
    std::erase_if(writers_, [](const auto& other) { return other.expired(); });
    writers_.push_back(writer);
    return writer;
  }

  std::shared_ptr<StreamWriter> create_writer(PublishRequest request) {
    auto writer = register_writer(std::move(request));
    unopened_writers_.push_back(writer);
    open_writers();
    return writer;
  }

  /// A feed that was withdrawn, or whose key was revoked, needs no source. An expired key's does.
  bool is_stopped_by_operator(const Stream& feed) const {
    const Result<StreamPtr> stream = context_.directory.find_stream(feed.id);
    return !stream && stream.error().code == ErrorCode::withdrawn &&
           feed.publisher->not_after >= context_.trust.get_site_time();
  }

  /// The feeds that this node was writing before it restarted have had no input since.
  void add_interrupted_sources() {
    if (!context_.directory.is_ready()) return source_timer_.start_after(kSourceReviewDelay);
    for (const StreamPtr& feed : list_running_feeds(context_.directory)) {
      if (feed->origin == context_.identity.get_id() && !find_writer(feed->id) &&
          std::ranges::count(feed_sources_, feed->name, &FeedSource::name) == 0)
        feed_sources_.push_back({feed->name, started_at_, started_at_, feed});
    }
  }

  void record_feed_segment(const StreamWriter& writer, bool is_source_lost,
                           std::optional<FeedDelay> delay) {
    const ndn::Name& name = writer.get_description().name;
    const TimePoint now = context_.environment.now();
    feed_sources_ = list_feed_sources();
    const auto source = std::ranges::find(feed_sources_, name, &FeedSource::name);
    if (source == feed_sources_.end())
      return feed_sources_.push_back({name, now, now, writer.get_stream(), delay});
    source->stream = writer.get_stream();
    source->last_segment_at = now;
    source->delay = delay;
    if (!is_source_lost) source->last_input_at = now;
  }

  void erase_feed_source(const ndn::Name& name) {
    std::erase_if(feed_sources_, [&](const FeedSource& source) { return source.name == name; });
  }

  void close_writer(const std::shared_ptr<StreamWriter>& writer) {
    writer->close_writer();
    if (!writer->is_open_feed()) return;
    abandoned_feeds_.emplace_back(context_.environment.now() + kAbandonedFeedTimeout, writer);
    abandoned_feed_timer_.start_at(abandoned_feeds_.front().first);
  }

  void finish_abandoned_feed() {
    const auto writer = abandoned_feeds_.front().second;
    abandoned_feeds_.pop_front();
    if (!abandoned_feeds_.empty()) abandoned_feed_timer_.start_at(abandoned_feeds_.front().first);
    writer->finish_stream(writer->get_nominal_duration());
  }

  std::vector<std::shared_ptr<StreamWriter>> lock_writers() const {
    std::vector<std::shared_ptr<StreamWriter>> writers;
    for (const auto& writer : writers_) {
      if (!writer.expired()) writers.push_back(writer.lock());
    }
    return writers;
  }

  std::shared_ptr<StreamWriter> find_writer(StreamId stream) const {
    for (const auto& writer : lock_writers()) {
      if (writer->is_writing_stream(stream)) return writer;
    }
    return nullptr;
  }

  std::optional<SegmentNumber> count_segments(StreamId stream) const {
    const auto writer = find_writer(stream);
    return writer ? std::optional(writer->get_written_count()) : std::nullopt;
  }

  /// Such a feed gets no final revision yet, since its client may reconnect and add segments.
  bool is_abandoned(StreamId stream) const {
    return std::ranges::any_of(abandoned_feeds_, [&](const auto& item) {
      const StreamWriter& writer = *item.second;
      const StreamDescription& feed = writer.get_description();
      return writer.is_writing_stream(stream) && writer.is_open_feed() &&
             context_.directory.get_highest_version(feed.name) > feed.version;
    });
  }

  void open_writers() {
    if (!context_.directory.is_ready()) return readiness_timer_.start_after(kReadinessPollInterval);
    for (const auto& writer : std::exchange(unopened_writers_, {})) {
      if (writer->needs_version()) {
        writer->open_stream(choose_next_version(writer->get_description()));
      }
    }
  }

  Result<std::uint64_t> choose_next_version(const StreamDescription& stream) const {
    const ndn::Name& name = stream.name;
    std::uint64_t highest = context_.directory.get_highest_version(name);
    for (const auto& writer : lock_writers()) {
      const StreamDescription& description = writer->get_description();
      if (description.name == name) highest = std::max(highest, description.version);
    }
    const std::chrono::seconds now = context_.environment.read_wall_clock();
    const SiteTime min_time =
        std::max(context_.trust.get_site_time(), context_.identity.certificate->not_before);
    // Clocks order the clips of publishers that cannot hear each other. A running feed needs none:
    // it takes its name back by the ages of the records.
    const bool follows_clock =
        stream.kind == StreamKind::clip && is_clock_plausible(now, min_time, highest);
    return choose_version(highest, is_isolated(context_.neighbors) && !follows_clock, now,
                          context_.environment.random);
  }

  CustodyContext context_;
  const MessageLink& link_;
  Handover handover_{context_};
  FeedRecovery feed_recovery_;
  std::vector<FeedSource> feed_sources_;
  TimePoint started_at_ = context_.environment.now();
  Timer source_timer_{context_.environment.scheduler, [this] { add_interrupted_sources(); }};
  std::vector<std::weak_ptr<StreamWriter>> writers_;
  std::vector<std::shared_ptr<StreamWriter>> unopened_writers_;
  Timer readiness_timer_{context_.environment.scheduler, [this] { open_writers(); }};
  /// Each with the time at which it ends.
  std::deque<std::pair<TimePoint, std::shared_ptr<StreamWriter>>> abandoned_feeds_;
  Timer abandoned_feed_timer_{context_.environment.scheduler, [this] { finish_abandoned_feed(); }};
  /// A handle may be destroyed after its node.
  std::shared_ptr<NodeProducer*> self_ = std::make_shared<NodeProducer*>(this);
};

}  // namespace
}  // namespace producer

std::unique_ptr<Producer> create_producer(const CustodyContext& context, const MessageLink& link,
                                          InventoryService& inventory_service) {
  return std::make_unique<producer::NodeProducer>(context, link, inventory_service);
}

}  // namespace ridgecast
