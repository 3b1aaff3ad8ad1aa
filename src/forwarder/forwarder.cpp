#include "forwarder/forwarder.hpp"

#include <cmath>

#include "forwarder/data_receiver.hpp"
#include "forwarder/deadline_monitor.hpp"
#include "forwarder/local_fetch.hpp"
#include "forwarder/responder.hpp"

namespace ridgecast {
namespace {

constexpr unsigned kLowBatteryLayerCount = 2;

class Forwarder final : public SegmentTransport {
 public:
  Forwarder(const TransportContext& context, const ForwarderOptions& options)
      : context_{context, options},
        assembler_(context_.store, context.environment.interner),
        requester_(context_, assembler_),
        receiver_(context_, assembler_, requester_),
        admission_timer_(context.environment.scheduler, [this] { update_admission(); }) {
    for (std::size_t face = 0; face < context.link.get_face_count(); ++face) {
      responders_.push_back(
          std::make_unique<Responder>(context_, table_, context.link.get_face(face), distress_));
    }
    context.link.set_handler(MessageType::block_request,
                             std::bind_front(&Forwarder::on_request, this));
    if (context_.is_phone()) return;
    context.router.set_announcement_handler([this](Neighbor sender, ByteSpan bytes) {
      if (const auto report = decode_airtime_report(bytes);
          report && context_.link.get_properties(sender.face).is_backbone_radio()) {
        responders_[sender.face]->on_airtime_report(sender.address, *report);
      }
    });
    admission_timer_.start_after(
        context.environment.random.draw_duration(0s, LayerAdmission::kUpdateInterval));
  }

  OperationHandle fetch_segment(FetchRequest request, Callback<Segment> on_done) override {
    if (request.purpose == Purpose::playback) receiver_.prepare_playback(request.stream);
    // A phone has nothing to pause until a peer sends it a request.
    if (!context_.is_phone()) monitor_.start_checks();
    return std::make_unique<LocalFetch>(context_, table_, std::move(request), std::move(on_done));
  }

  OperationHandle find_live_edge(StreamPtr stream, Duration timeout,
                                 Callback<SegmentNumber> on_done) override {
    return fetch_segment(
        {.stream = std::move(stream),
         .segment = kAnySegment,
         .layer_count = 0,
         .timeout = timeout,
         .is_urgent = true},
        [on_done = std::move(on_done)](const Result<Segment>& result) {
          on_done(result.map([](const Segment& segment) { return segment.manifest->key.segment; }));
        });
  }

  void insert_segment(const StreamPtr& stream, const Segment& segment) override {
    const SegmentKey key = segment.manifest->key;
    CachedSegment& cached = context_.store.insert_manifest(*stream, segment.manifest);
    for (unsigned layer = 0; layer < segment.layers.size(); ++layer)
      context_.store.insert_layer(cached, layer, segment.layers[layer]);
    if (cached.is_live()) {
      cached.published_at = context_.now();
      context_.streams.acquire_state(stream, context_.now())
          .advance_edge(key.segment, context_.now());
      context_.router.mark_stream_carried(stream->id, stream->origin);
    }
    for (const SegmentNumber number : {key.segment, kAnySegment}) {
      PendingEntry* entry = table_.find_entry({key.stream, number});
      if (entry == nullptr) continue;
      if (entry->segment == nullptr) table_.set_segment(*entry, cached);
      entry->notify_demands();
    }
    context_.store.evict_to_budget();
  }

  unsigned get_layer_ceiling(const Stream& stream) const override {
    const StreamState* state = context_.streams.find_state(stream.id);
    return state != nullptr ? state->get_ceiling(context_.now()) : kMaxLayerCount;
  }

  std::optional<TimePoint> estimate_publication_time(SegmentKey key) const override {
    const StreamState* state = context_.streams.find_state(key.stream);
    return state != nullptr ? state->estimate_publication_time(key.segment) : std::nullopt;
  }

  LivePath get_live_path(StreamId stream) const override {
    const StreamState* state = context_.streams.find_state(stream);
    return state != nullptr ? (context_.is_phone() ? state->pole_path : state->path) : LivePath{};
  }

  unsigned get_cached_layer_count(SegmentKey key) const override {
    const CachedSegment* segment = context_.store.find_segment(key);
    return segment != nullptr ? segment->get_complete_layer_count() : 0;
  }

  void purge_stream(StreamId stream) override {
    table_.visit_entries([&](PendingEntry& entry) {
      if (entry.get_key().stream != stream) return;
      entry.fail_demands(ErrorCode::withdrawn, [](const Demand&) { return true; });
      table_.release_segment(entry);
    });
    context_.store.erase_stream(stream);
  }

  void clear_cache() override { context_.store.erase_all(); }

  void set_battery_low(bool is_low) override {
    context_.max_layer_count = is_low ? kLowBatteryLayerCount : kMaxLayerCount;
  }

  TransportUsage get_usage() const override {
    TransportUsage usage{.cache_bytes = context_.store.get_byte_count(),
                         .requested_bytes = context_.requested_bytes,
                         .hit_bytes = context_.hit_bytes};
    table_.fill_usage(usage);
    for (const auto& responder : responders_)
      usage.viewer_count += std::lround(responder->get_viewer_count());
    return usage;
  }

 private:
  void on_request(Neighbor sender, ByteSpan body) {
    auto request = decode_block_request(body);
    const unsigned max_layer_count =
        request && request->key.segment != kAnySegment ? kMaxLayerCount : 0;
    if (!request ||
        std::max(request->playback_layer_count, request->transfer_layer_count) > max_layer_count ||
        request->missing.size() > kMaxSegmentBlocks) {
      return context_.environment.counters.increment("drop.malformed_request");
    }
    responders_[sender.face]->on_request(sender.address, std::move(*request));
    monitor_.start_checks();
    if (!admission_timer_.is_running())
      admission_timer_.start_after(LayerAdmission::kUpdateInterval);
  }

  void update_admission() {
    bool has_playback = false;
    for (std::size_t face = 0; face < responders_.size(); ++face) {
      const AirtimeReport report = responders_[face]->update_admission();
      has_playback |= report.load.airtime > 0;
      if (context_.link.get_properties(face).is_backbone_radio() && !context_.is_phone())
        context_.router.set_backbone_announcement(encode_airtime_report(report));
    }
    context_.router.set_viewer_count(get_usage().viewer_count);
    if (has_playback || !context_.is_phone())
      admission_timer_.start_after(LayerAdmission::kUpdateInterval);
  }

  ForwarderContext context_;
  BlockAssembler assembler_;
  Requester requester_;
  PendingTable& table_ = requester_.get_table();
  DataReceiver receiver_;
  BaseDistress distress_{context_};
  DeadlineMonitor monitor_{context_, table_, distress_};
  std::vector<std::unique_ptr<Responder>> responders_;  ///< By face.
  Timer admission_timer_;
};

}  // namespace

std::unique_ptr<SegmentTransport> create_forwarder(const TransportContext& context,
                                                   const ForwarderOptions& options) {
  return std::make_unique<Forwarder>(context, options);
}

}  // namespace ridgecast
