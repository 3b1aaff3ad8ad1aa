#include "forwarder/forwarder.hpp"

#include <fmt/core.h>

#include "forwarder/branch_admission.hpp"
#include "forwarder/congestion_relay.hpp"
#include "forwarder/local_content.hpp"
#include "forwarder/local_fetch.hpp"
#include "forwarder/overheard_frames.hpp"
#include "forwarder/part_relay.hpp"
#include "forwarder/phone_fetch_limiter.hpp"
#include "forwarder/phone_recovery.hpp"
#include "forwarder/priority_viewers.hpp"
#include "forwarder/request_pipeline.hpp"
#include "forwarder/speculation_gate.hpp"
#include "forwarder/symbol_capture.hpp"
#include "forwarder/transport_tuning.hpp"
#include "forwarder/upstream_requester.hpp"
#include "link/link_layer.hpp"
#include "sharing/copy_locator.hpp"
#include "sharing/phone_sharing.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kMaxOverheardBytes = std::size_t{16} << 20;

/// Tells each waiter of `entry` what a pipeline has changed.
void notify_waiters(PendingEntry& entry) {
  for (auto next = entry.waiters.begin(); next != entry.waiters.end();) {
    Waiter& waiter = *next++;
    const std::optional<ErrorCode> failure = std::exchange(waiter.failure, std::nullopt);
    failure ? waiter.on_request_failed(*failure) : waiter.on_entry_updated();
  }
}

/// Owns the tables, and passes each event through the pipelines.
class Forwarder final : public SegmentTransport {
 public:
  Forwarder(const TransportContext& node, const ForwarderOptions& options)
      : node_(node), options_(options) {
    for (std::size_t face = 0; face < node.link.get_face_count(); ++face)
      faces_.push_back(std::make_unique<FaceParts>(*this, face));
    node.link.set_verification_filter(std::bind_front(&Forwarder::should_verify, this));
    node.link.set_handler(MessageType::block_request,
                          std::bind_front(&Forwarder::on_request, this));
    node.link.set_handler(MessageType::block_status, std::bind_front(&Forwarder::on_status, this));
    node.link.set_data_handler(MessageType::manifest,
                               std::bind_front(&Forwarder::on_manifest, this));
    node.link.set_data_handler(MessageType::block_symbol,
                               [this](Neighbor sender, ByteSpan body, const Buffer& symbol) {
                                 on_symbol(sender, body, symbol);
                               });
    if (is_phone_) return;
    for (const auto& face : faces_) face->scheduler.start_updates();
    node.router.set_successor_listener([this] { reroute_requests(); });
    node.router.set_airtime_report_handler([this](Neighbor sender, ByteSpan bytes) {
      const auto report = decode_airtime_report(bytes);
      if (!report) return environment_.counters.increment("drop.malformed_airtime_report");
      faces_[sender.face]->scheduler.on_report(sender.address, *report);
      for (const auto& face : faces_) {
        face->scheduler.on_congested_channel(report->congested_channel_id);
        for (const std::uint16_t channel_id : report->relayed_channel_ids)
          face->scheduler.on_congested_channel(channel_id);
      }
      congestion_relay_.record_report(*report, environment_.now());
    });
  }

  ~Forwarder() override { speculation_gate_.cancel_edge_lookups(); }

  OperationHandle fetch_segment(FetchRequest request, Callback<Segment> on_done) override {
    if (request.purpose == Purpose::playback && find_active_stream(request.stream->id) == nullptr) {
      streams_.acquire_state(request.stream, environment_.now());
      overheard_.replay_messages(request.stream->id);
    }
    const Result<> admission = check_local_request(request);
    return std::make_unique<LocalFetch>(environment_, table_, std::move(request),
                                        std::move(on_done), admission);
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
    const TimePoint now = environment_.now();
    const SegmentKey key = segment.manifest->key;
    CachedSegment& cached = store_.insert_manifest(*stream, segment.manifest);
    for (unsigned layer = 0; layer < segment.layers.size(); ++layer)
      store_.insert_layer(cached, layer, segment.layers[layer]);
    bool is_backlog = false;
    if (cached.is_live() && cached.uploaded_layer_count == 0) {
      StreamState& state = streams_.acquire_state(stream, now);
      cached.published_at = state.record_own_segment(key.segment, now);
      // The publication time of a backlog is dated back, and so includes that part of the delay.
      if (const auto captured_at = std::exchange(state.captured_at, std::nullopt))
        state.path.source_delay = std::max(*cached.published_at - *captured_at, 0us);
      is_backlog = state.is_backlog_pending(now);
      node_.router.mark_stream_carried(stream->id, stream->origin);
    }
    const bool is_part = is_part_number(key.segment);
    if (is_part) part_relay_.on_part_stored(key);
    for (const SegmentNumber number : {key.segment, kAnySegment}) {
      PendingEntry* entry = table_.find_entry({key.stream, number});
      if (entry == nullptr || (number == kAnySegment && (is_backlog || is_part))) continue;
      if (entry->segment == nullptr) table_.set_segment(*entry, cached);
      notify_waiters(*entry);
    }
    store_.evict_to_budget();
  }

  void record_camera_backlog(const StreamPtr& stream, SegmentNumber last_segment) override {
    const TimePoint now = environment_.now();
    streams_.acquire_state(stream, now).backlog = {last_segment, now};
  }

  void record_capture_time(const StreamPtr& stream, TimePoint captured_at) override {
    streams_.acquire_state(stream, environment_.now()).captured_at = captured_at;
  }

  void set_segment_counter(const SegmentCounter& count_segments) override {
    count_written_segments_ = count_segments;
  }

  unsigned get_layer_ceiling(const Stream& stream) const override {
    const StreamState* state = streams_.find_state(stream.id);
    return state != nullptr ? state->get_ceiling(environment_.now()) : kMaxLayerCount;
  }

  bool has_fuller_holder_since(const Stream& stream, TimePoint since) const override {
    const StreamState* state = streams_.find_state(stream.id);
    return state != nullptr && state->fuller_holder_found_at > since;
  }

  unsigned admit_viewer(ViewerId viewer, const StreamPtr& stream, unsigned max_layer_count,
                        unsigned received_layer_count) override {
    FlowRequest request{.copy_count = 1,
                        .established_layer_count = std::min(received_layer_count, max_layer_count)};
    std::fill_n(request.bids.begin(), max_layer_count, 1);
    const bool has_priority =
        priority_viewers_.has_priority(stream->id, viewer, environment_.now());
    if (has_priority) PriorityViewers::raise_bids(request.bids, max_layer_count);
    for (const auto& face : faces_) {
      const LinkProperties& link = face->scheduler.get_face().get_properties();
      if (link.is_access && !link.is_point_to_point && !is_phone_) {
        const FlowKey key{stream->id, FlowKind::browser, static_cast<std::uint64_t>(viewer)};
        const unsigned ceiling = face->flows.admit_request(key, stream, request).ceiling;
        // The gateway sends no layer that would make a base layer late, whatever the ceiling.
        return has_priority ? max_layer_count : std::min(ceiling, max_layer_count);
      }
    }
    return max_layer_count;
  }

  void prioritize_stream(StreamId stream, std::optional<ViewerId> viewer) override {
    priority_viewers_.add_viewer(stream, viewer, environment_.now());
  }

  std::optional<TimePoint> estimate_publication_time(SegmentKey key) const override {
    const StreamState* state = streams_.find_state(key.stream);
    return state != nullptr ? state->estimate_publication_time(key.segment) : std::nullopt;
  }

  LivePath get_live_path(StreamId stream) const override {
    const StreamState* state = streams_.find_state(stream);
    return state != nullptr ? (is_phone_ ? state->pole_path : state->path) : LivePath{};
  }

  Buffer read_cached_packet(const PacketName& name) override {
    return is_part_number(name.key.segment) ? Buffer() : store_.read_packet(name);
  }

  unsigned get_cached_layer_count(SegmentKey key) const override {
    const CachedSegment* segment = store_.find_segment(key);
    return segment != nullptr ? segment->get_complete_layer_count() : 0;
  }

  void purge_stream(StreamId stream) override {
    for (const auto& [key, entry] : table_.get_entries()) {
      if (key.stream != stream) continue;
      for (Waiter& waiter : entry->waiters) waiter.failure = ErrorCode::withdrawn;
      notify_waiters(*entry);
      table_.release_segment(*entry);
    }
    store_.erase_stream(stream);
  }

  void evict_streams_of_invalid_keys() override {
    for (const StreamId id : store_.list_streams()) {
      const Result<StreamPtr> stream = node_.directory.find_stream(id);
      if (stream && !node_.directory.has_valid_key(**stream)) store_.erase_stream(id);
    }
  }

  sharing::PhoneCopies* get_phone_copies() override {
    return copy_locator_ ? &copy_locator_->get_phone_copies() : nullptr;
  }

  void clear_cache() override { store_.erase_all(); }

  void set_battery_low(bool is_low) override {
    if (phone_sharing_) phone_sharing_->set_battery_low(is_low);
    for (const auto& face : faces_)
      face->flows.set_max_layer_count(is_low ? kTransportTuning.low_battery_layer_count
                                             : kMaxLayerCount);
  }

  TransportUsage get_usage() const override {
    TransportUsage usage = table_.get_usage();
    usage.cache_bytes = store_.get_byte_count();
    for (const auto& face : faces_) {
      face->scheduler.get_unicast_queue().add_usage(usage);
      usage.viewer_count += std::lround(face->flows.count_viewers());
    }
    return usage;
  }

 private:
  struct FaceParts {
    FaceParts(Forwarder& owner, FaceId face)
        : scheduler(owner.environment_, owner.table_, owner.streams_,
                    owner.node_.link.get_face(face), owner.options_,
                    owner.is_phone_ ? owner.node_.config.sharing_kbps : HUGE_VAL,
                    std::bind_front(&Forwarder::publish_report, &owner, face), owner.node_.cell),
          requests(owner.environment_, owner.node_.config, owner.table_, owner.streams_, scheduler,
                   std::bind_front(&Forwarder::find_requested_stream, &owner)) {}

    FaceScheduler scheduler;
    FlowTable& flows = scheduler.get_flows();
    RequestPipeline requests;
  };

  void on_request(Neighbor sender, ByteSpan body) {
    auto request = decode_block_request(body);
    const unsigned max_layer_count =
        request && request->key.segment != kAnySegment ? kMaxLayerCount : 0;
    if (!request ||
        std::max(request->playback_layer_count, request->transfer_layer_count) > max_layer_count ||
        request->missing.size() > kMaxSegmentBlocks)
      return environment_.counters.increment("drop.malformed_request");
    const LinkProperties& link = node_.link.get_properties(sender.face);
    if (is_part_number(request->key.segment) &&
        (link.is_access || !node_.router.get_neighbor_role(sender)))
      return environment_.counters.increment("drop.unsolicited_request");
    // Otherwise a request sent by broadcast would draw a reply from every phone in range.
    if (is_phone_ && request->target != to_peer_target(link.local_address))
      return environment_.counters.increment("drop.unsolicited_request");
    // The route has reversed, so the two nodes would otherwise wait for each other.
    if (PendingEntry* entry = table_.find_entry(request->key);
        entry != nullptr && entry->upstream.neighbor == sender)
      entry->upstream.retry_at = std::min(entry->upstream.retry_at, environment_.now() + 50ms);

    const bool is_from_phone = !node_.router.get_neighbor_role(sender);
    request->is_repair &= !is_phone_ && request->playback_layer_count == 0 &&
                          node_.router.get_neighbor_role(sender) == KeyRole::pole;
    faces_[sender.face]->scheduler.start_updates();
    if (!is_from_phone) faces_[sender.face]->scheduler.on_pause(request->pause);
    const std::optional<ErrorCode> refusal =
        faces_[sender.face]->requests.on_request(sender.address, is_from_phone, *request);
    // A pole needs every refusal to fail over, unless it asks for streams that do not exist.
    const bool is_unknown = refusal == ErrorCode::not_ready && node_.directory.is_ready();
    if (!refusal || ((link.is_access || is_unknown) && !node_.link.try_admit_refusal(sender)))
      return;
    node_.link.send_message(sender, MessageType::block_status,
                            encode_block_status({request->key, request->sequence, refusal}));
  }

  /// Returns false, and may retain `message` unverified, if it is about an inactive stream.
  bool should_verify(const UnverifiedMessage& message) {
    if ((message.type != MessageType::block_status && message.type != MessageType::manifest) ||
        find_active_stream(ByteReader(message.body).read_integer<StreamId>()) != nullptr)
      return true;
    overheard_.retain_signed_message(message);
    return false;
  }

  void on_status(Neighbor sender, ByteSpan body) {
    const auto status = decode_block_status(body);
    if (!status || status->ceiling > kMaxLayerCount)
      return environment_.counters.increment("drop.malformed_status");
    StreamState* state = streams_.find_state(status->key.stream);
    // Another pole on the same channel has other ceilings, and repairs nothing for this phone.
    if (state != nullptr && status->is_broadcast && !status->is_repeat && !status->refusal &&
        is_phone_ && options_.use_suppression && node_.router.find_pole() == sender)
      record_notice(*state, *status, environment_.now());
    if (!status->refusal) part_relay_.on_upstream_message(sender, status->key);
    if (PendingEntry* entry = table_.find_entry(status->key))
      requester_.on_status(*entry, sender, *status);
    if (status->refusal) standing_requester_.record_failure(sender, status->key.stream);
    if (status->is_standing && !status->refusal) requester_.on_standing_status(sender, *status);
  }

  void on_manifest(Neighbor sender, ByteSpan body, const Buffer& packet) {
    const auto header = decode_manifest_header(body);
    if (!header) return environment_.counters.increment("drop.malformed_manifest");
    if (header->is_after_symbols && node_.router.get_neighbor_role(sender))
      capture_.record_shared_transmission();
    StreamState* state = find_active_stream(header->key.stream);
    if (state == nullptr) return;
    part_relay_.on_upstream_message(sender, header->key);
    const Reception reception = data_.on_manifest(sender, *state, *header, packet);
    if (reception.entry != nullptr && reception.entry->segment != nullptr)
      record_part_offer(*reception.entry, sender, header->path.part_count);
    on_reception(sender, reception);
  }

  /// Takes what `sender` has offered with the manifest of `entry`.
  void record_part_offer(const PendingEntry& entry, Neighbor sender, unsigned part_count) {
    if (entry.is_part()) part_relay_.on_part_stored(entry.get_key());
    // The holder of an old segment need not be on the feed's tree.
    if (entry.segment_number < entry.state.edge.value_or(StreamState::LiveEdge{}).segment) return;
    Face& face = node_.link.get_face(sender.face);
    LivePath& path = entry.state.path;
    path.part_count =
        face.get_properties().is_access || path.has_long_bursts
            ? 1
            : choose_offered_part_count(part_count, path.part_count, face.get_channel());
  }

  void on_symbol(Neighbor sender, ByteSpan body, const Buffer& symbol) {
    const auto header = decode_symbol_header(body);
    if (!header) return environment_.counters.increment("drop.malformed_symbol");
    part_relay_.on_upstream_message(sender, header->key);
    if (find_active_stream(header->key.stream) != nullptr)
      return on_reception(sender, data_.on_symbol(sender, *header, symbol));
    overheard_.retain_message(header->key.stream, sender, MessageType::block_symbol, body, symbol);
  }

  void on_captured_symbol(Neighbor sender, const SymbolHeader& header, const Buffer& symbol) {
    part_relay_.on_upstream_message(sender, header.key);
    const PendingEntry* entry = table_.find_entry(header.key);
    if (entry != nullptr && entry->upstream.neighbor)
      return on_reception(sender, data_.on_captured_symbol(sender, header, symbol));
    if (header.layer > 0 || is_part_number(header.key.segment) ||
        !node_.router.get_neighbor_role(sender))
      return;
    if (!unrequested_.has_segment(header.key)) {
      if (get_cached_layer_count(header.key) > 0) return;
      const Result<StreamPtr> stream = node_.directory.find_stream(header.key.stream);
      if (!stream || !(*stream)->is_running_feed()) return;
    }
    unrequested_.add_symbol(header, symbol);
  }

  /// Starts the capture of a live segment that is about to be requested.
  void start_capture(PendingEntry& entry) {
    const auto published_at = entry.state.estimate_publication_time(entry.segment_number);
    const bool is_live = options_.use_capture && entry.state.stream->is_running_feed();
    if (is_live) capture_.extend_capture();
    entry.is_listener = is_live && capture_.is_working() && entry.segment_number != kAnySegment &&
                        published_at > environment_.now() - kMaxRequestLifetime;
    if ([] { static const double v = getenv("HO_CAP") ? atof(getenv("HO_CAP")) : 0; return v; }() > 0 && options_.use_capture && !is_live && entry.merge_terms().is_handover) {
      capture_.extend_capture();
      entry.is_listener = capture_.is_working();
    }
    entry.state.is_relayed = std::ranges::any_of(faces_, [&](const auto& face) {
      return face->flows.has_pole_flow(entry.get_key().stream);
    });
  }

  void on_reception(Neighbor sender, const Reception& reception) {
    if (reception.entry == nullptr) return;
    requester_.on_reception(sender, reception);
    if (reception.entry->parts != nullptr) table_.schedule_service(*reception.entry);
    if (reception.outcome >= BlockAssembler::Outcome::stored) notify_waiters(*reception.entry);
  }

  void on_upstream_changed() {
    streams_.clear_notices();
    for (const auto& [key, entry] : table_.get_entries()) entry->schedule_retry();
  }

  void reroute_requests() {
    for (const auto& [key, entry] : table_.get_entries()) {
      const std::optional<Neighbor>& neighbor = entry->upstream.neighbor;
      const bool needs_base_layer =
          entry->upstream.playback_layer_count > 0 && entry->get_complete_layer_count() == 0;
      if (neighbor && (entry->recovery.is_unanswered() || needs_base_layer) &&
          !entry->selection.copy.is_in_use() &&
          !node_.router.is_successor(entry->selection.target, *neighbor))
        entry->schedule_retry();
    }
  }

  /// It alone erases entries, so no other call invalidates one.
  void service_entry(PendingEntry& entry) {
    speculation_gate_.return_token_if_found(entry);
    requester_.expire_waiters(entry);
    if (!entry.is_part()) part_relay_.update_entry(entry);
    notify_waiters(entry);
    if (entry.waiters.empty() && !is_awaiting_parts(entry)) {
      requester_.cancel_request(entry);
      if (entry.get_complete_layer_count() > 0) assembler_.discard_symbols(entry.get_key());
      part_relay_.release_entry(entry);
      return table_.erase_entry(entry);
    }
    if (const RequestTerms terms = entry.merge_terms(); !entry.is_satisfied(terms)) {
      const bool had_manifest = entry.segment != nullptr;
      local_content_.load_segment(entry, terms);
      if (!had_manifest && entry.segment != nullptr) assembler_.verify_held_symbols(*entry.segment);
      if (!entry.upstream.neighbor)
        data_.add_unrequested_symbols(entry, unrequested_.take_symbols(entry.get_key()));
      if (entry.prefetch && environment_.now() < entry.prefetch_deadline) {
        table_.schedule_service(entry, entry.prefetch_deadline);
      } else if (!entry.is_satisfied(terms)) {
        request_segment(entry, terms);
      }
      notify_waiters(entry);
    }
    for (const Waiter& waiter : entry.waiters) table_.schedule_service(entry, waiter.terms.expiry);
  }

  void request_segment(PendingEntry& entry, RequestTerms terms) {
    // The layers that are still arriving in parts must not be requested again.
    if (is_awaiting_parts(entry)) return;
    if (!speculation_gate_.try_admit_entry(entry)) return requester_.suspend_request(entry);
    entry.is_fetch_admitted = entry.is_fetch_admitted || is_phone_ ||
                              entry.segment_number == kAnySegment || !has_viewers_nearby() ||
                              fetch_limiter_.try_admit_entry(entry, environment_.now());
    if (!entry.is_fetch_admitted)
      return table_.schedule_service(entry,
                                     environment_.now() + kTransportTuning.selection_interval);
    if (!is_phone_ && !entry.is_part()) entry.state.bids = sum_bids(entry);
    // The later waiters for a live segment would each need another request for their layers.
    if (!is_phone_ && terms.playback_layer_count > 0 && !terms.is_urgent && !entry.is_part() &&
        entry.state.estimate_publication_time(entry.segment_number) > environment_.now()) {
      const auto unpaid = std::ranges::find(entry.state.bids, 0.0F);
      terms.playback_layer_count =
          std::max<unsigned>(terms.playback_layer_count, unpaid - entry.state.bids.begin());
    }
    // A new branch for a browser that has roamed here continues with its layers.
    for (const auto& face : faces_) {
      terms.established_layer_count = std::max<unsigned>(
          terms.established_layer_count, face->flows.count_arriving_layers(entry.get_key().stream));
    }
    if (branch_admission_.try_admit_request(entry, terms)) {
      if (!is_phone_) start_capture(entry);
      return requester_.update_request(entry, terms);
    }
    environment_.counters.increment("drop.backbone_full");
    for (Waiter& waiter : entry.waiters) {
      if (!entry.is_satisfied(waiter.terms)) waiter.failure = ErrorCode::congestion;
    }
  }

  /// Returns the faces whose load limits new flows.
  std::vector<Face*> list_admission_faces() const {
    std::vector<Face*> faces;
    for (std::size_t face = 0; face < node_.link.get_face_count(); ++face) {
      if (options_.use_admission && node_.link.get_properties(face).is_backbone)
        faces.push_back(&node_.link.get_face(face));
    }
    return faces;
  }

  /// Airtime has a price wherever this pole or a neighbour sends to viewers.
  bool has_viewers_nearby() const {
    return std::ranges::any_of(
        faces_, [](const auto& face) { return face->flows.get_allocation().report.price > 0; });
  }

  /// The first waiter for a segment triggers the request, so the bids come from whole flows.
  LayerBids sum_bids(const PendingEntry& entry) const {
    LayerBids bids{};
    for (const auto& face : faces_) {
      const bool is_last_hop = !face->scheduler.get_face().get_properties().is_backbone;
      std::ranges::transform(bids,
                             face->flows.compute_upstream_bids(entry.get_key().stream, is_last_hop),
                             bids.begin(), std::plus());
    }
    for (const Waiter& waiter : entry.waiters) {
      if (waiter.terms.is_local)
        for (float& bid : bids) bid = std::max<float>(bid, waiter.terms.viewer_count);
    }
    if (priority_viewers_.has_priority(entry.get_key().stream, std::nullopt, environment_.now()))
      PriorityViewers::raise_bids(bids);
    return bids;
  }

  /// Repairs put video that is not served into the cache, and a client's record may be stale.
  Result<> check_local_request(const FetchRequest& request) const {
    if (is_part_number(request.segment)) {
      return make_error(ErrorCode::not_found,
                        fmt::format("segment number {} is reserved", request.segment));
    }
    if (is_phone_ || request.is_repair) return {};
    const Result<StreamPtr> served = node_.directory.find_stream(request.stream->id);
    if (!served)
      return served.error().code == ErrorCode::withdrawn ? served.map([](auto&) {}) : Result<>();
    if (request.segment == kAnySegment || (*served)->can_serve_segment(request.segment) ||
        count_own_layers({request.stream->id, request.segment}) == 0)
      return {};
    return make_error(ErrorCode::not_found, fmt::format("{} ends before segment {}",
                                                        (*served)->name.to_uri(), request.segment));
  }

  tl::expected<StreamPtr, ErrorCode> find_requested_stream(const BlockRequest& request) {
    const PartId part = PartId::decode_number(request.key.segment);
    auto served = find_served_stream({request.key.stream, part.segment});
    if (served || !request.is_repair || part.count > 1 || served.error() == ErrorCode::not_ready ||
        !table_.is_within_share(request.key, false) ||
        node_.directory.is_segment_erased(request.key))
      return served;
    const Result<StreamPtr> stored = node_.directory.find_stored_stream(request.key.stream);
    if (!stored || !(*stored)->can_have_segment(request.key.segment)) return served;
    return *stored;
  }

  tl::expected<StreamPtr, ErrorCode> find_served_stream(SegmentKey key) {
    const Result<StreamPtr> stream = node_.directory.find_stream(key.stream);
    if (!stream) {
      if (stream.error().code == ErrorCode::withdrawn) return tl::unexpected(ErrorCode::withdrawn);
      if (!stream_lookup_) {
        stream_lookup_ = node_.directory.resolve_stream(
            key.stream, 300ms, [this](const auto&) { stream_lookup_.reset(); });
      }
      return tl::unexpected(ErrorCode::not_ready);
    }
    if (key.segment == kAnySegment) return *stream;
    if (node_.directory.is_segment_expired(key)) return tl::unexpected(ErrorCode::withdrawn);
    if (!(*stream)->can_serve_segment(key.segment) || !table_.is_within_share(key, false))
      return tl::unexpected(ErrorCode::not_found);
    return *stream;
  }

  StreamState* find_active_stream(StreamId id) {
    StreamState* state = streams_.find_state(id);
    const bool is_active =
        state != nullptr && (state->pending_count > 0 || environment_.now() - state->last_used_at <
                                                             kTransportTuning.stream_idle_time);
    return is_active ? state : nullptr;
  }

  /// A congested access channel is urgent too, since only backbone reports can name it.
  void publish_report(FaceId face, AirtimeReport report, bool is_urgent) {
    for (const auto& parts : faces_) parts->scheduler.add_congested_channel(report);
    report.relayed_channel_ids = congestion_relay_.list_channels(environment_.now());
    if (node_.link.get_properties(face).is_backbone_radio())
      node_.router.set_airtime_report(face, encode_airtime_report(report),
                                      is_urgent || report.congested_channel_id != 0);
    if (options_.use_capture) capture_.update_filter();
    node_.router.set_listener(capture_.is_working());
    node_.router.set_viewer_count(get_usage().viewer_count);
  }

  void on_upload(const StreamPtr& stream, const Segment& segment) {
    store_.insert_manifest(*stream, segment.manifest).uploaded_layer_count = segment.layers.size();
    insert_segment(stream, segment);
  }

  unsigned count_own_layers(SegmentKey key) const {
    return std::max(get_cached_layer_count(key), node_.archive.get_layer_count(key));
  }

  std::unique_ptr<UpstreamSelector> create_selector() {
    if (!is_phone_) {
      auto selector = create_backbone_selector(environment_, node_.router, count_written_segments_,
                                               *node_.config.local_id);
      if (!options_.use_nearby_copies) return selector;
      copy_locator_ = std::make_unique<sharing::CopyLocator>(
          environment_, node_.link, node_.router, node_.directory,
          std::bind_front(&Forwarder::count_own_layers, this),
          std::bind_front(&Forwarder::on_upload, this));
      node_.router.set_cached_layer_counter([this](const HolderQuery& query) {
        const unsigned layer_count = get_cached_layer_count(query.key);
        copy_locator_->get_phone_copies().start_upload(query.key, layer_count, query.layer_count);
        return layer_count;
      });
      return create_nearby_selector(environment_.scheduler, node_.router, *copy_locator_,
                                    *node_.config.local_id, std::move(selector));
    }
    if (options_.use_nearby_copies && node_.config.sharing_kbps > 0) {
      phone_sharing_ = std::make_unique<sharing::PhoneSharing>(environment_, node_.link,
                                                               node_.router, node_.directory,
                                                               store_, node_.config.sharing_kbps);
    }
    node_.router.add_neighbor_listener([this](const NeighborInfo&) {
      // The new pole may reach what the last one could not.
      for (const auto& [key, entry] : table_.get_entries()) entry->selection.failed_target.reset();
      on_upstream_changed();
    });
    return create_phone_selector(environment_, node_.link, node_.router,
                                 node_.config.sharing_kbps > 0 ? &store_ : nullptr,
                                 [this] { on_upstream_changed(); });
  }

  TransportContext node_;
  ForwarderOptions options_;
  Environment& environment_ = node_.environment;
  bool is_phone_ = node_.config.is_phone();
  Timer service_timer_{environment_.scheduler, [this] {
                         while (PendingEntry* entry = table_.take_due_entry())
                           service_entry(*entry);
                       }};
  ContentStore store_{node_.config.cache_bytes, options_.cache_policy};
  StreamTable streams_;
  SegmentCounter count_written_segments_ = [](StreamId) { return std::nullopt; };
  BlockAssembler assembler_{store_, environment_.interner};
  std::unique_ptr<sharing::CopyLocator> copy_locator_;
  std::unique_ptr<sharing::PhoneSharing> phone_sharing_;
  std::unique_ptr<UpstreamSelector> selector_ = create_selector();
  SpeculationGate speculation_gate_{environment_.scheduler, *this};
  PhoneFetchLimiter fetch_limiter_;
  BranchAdmission branch_admission_{environment_.scheduler, environment_.random, node_.router,
                                    store_, list_admission_faces()};
  PendingTable table_{environment_.scheduler, service_timer_, store_, streams_,
                      node_.config.pending_limit};
  OverheardFrames overheard_{environment_.scheduler, node_.link,
                             is_phone_&& options_.use_overhearing
                                 ? std::min(kMaxOverheardBytes, node_.config.cache_bytes / 4)
                                 : 0};
  LocalContent local_content_{environment_.scheduler, store_, node_.archive, node_.config.local_id};
  DataPipeline data_{
      environment_,
      table_,
      store_,
      assembler_,
      [this](Neighbor sender) { return node_.router.get_neighbor_role(sender).has_value(); },
      [this](const Stream& stream) { return node_.directory.has_valid_key(stream); },
      is_phone_};
  StandingRequester standing_requester_{environment_, node_.link, table_, *selector_};
  UpstreamRequester requester_ = create_upstream_requester(
      node_.config.role, environment_, node_.link, store_, assembler_, *selector_,
      options_.use_standing_requests ? &standing_requester_ : nullptr);
  PartRelay part_relay_{environment_, table_, store_, requester_};
  std::vector<std::unique_ptr<FaceParts>> faces_;
  UnrequestedSymbols unrequested_;
  SymbolCapture capture_{environment_, node_.link,
                         std::bind_front(&Forwarder::on_captured_symbol, this)};
  CongestionRelay congestion_relay_;
  OperationHandle stream_lookup_;
  PriorityViewers priority_viewers_;
};

}  // namespace

std::unique_ptr<SegmentTransport> create_forwarder(const TransportContext& context,
                                                   const ForwarderOptions& options) {
  return std::make_unique<Forwarder>(context, options);
}

}  // namespace ridgecast
