#pragma once

#include <gmock/gmock.h>

#include "base/memory_storage.hpp"
#include "content/sample_site.hpp"
#include "forwarder/face_scheduler.hpp"
#include "forwarder/neighbor_feedback.hpp"
#include "link/link_layer.hpp"

namespace ridgecast {

/// A radio whose queue drains only when the test takes its frames.
struct FakeRadio final : LinkDevice {
  struct SentFrame {
    LinkAddress destination;
    Frame frame;
    AccessCategory category;
  };

  const LinkProperties& get_properties() const override { return properties; }
  void send_frame(LinkAddress destination, Frame frame, AccessCategory category) override {
    frames.push_back({destination, std::move(frame), category});
  }
  std::size_t get_queue_depth(AccessCategory category) const override {
    return std::ranges::count_if(frames, [&](const SentFrame& sent) {
      return sent.destination != kBroadcastAddress && sent.category == category;
    });
  }
  std::size_t get_broadcast_queue_depth() const override {
    return std::ranges::count(frames, kBroadcastAddress, &SentFrame::destination);
  }
  std::optional<BeaconSchedule> get_beacon_schedule() const override { return beacon_schedule; }
  std::optional<AccessPointId> get_access_point_id() const override {
    return AccessPointId{properties.local_address, properties.channel_id};
  }
  const LinkStatistics& get_statistics() override { return statistics; }

  LinkProperties properties{.is_backbone = true,
                            .has_access_categories = true,
                            .unicast_mbps = 150,
                            .broadcast_mbps = 54,
                            .aggregation_frames = 32};
  std::optional<BeaconSchedule> beacon_schedule;
  LinkStatistics statistics;
  std::vector<SentFrame> frames;
};

struct FakeNeighborFeedback final : NeighborFeedback {
  void avoid_neighbor(Neighbor, Duration) override { ++avoidance_count; }
  void report_liveness(Neighbor, bool) override {}

  unsigned avoidance_count = 0;
};

/// The tables of one pole, with one face on a FakeRadio, for testing a single stage.
class StageTest : public testing::Test {
 protected:
  struct SentSymbol : SymbolHeader {
    LinkAddress destination;
    AccessCategory category;
    TimePoint time;
  };

  StageTest() { link.set_authenticator(authenticator); }

  void use_access_radio() {
    radio.properties.is_backbone = false;
    radio.properties.is_access = true;
  }

  void use_live_feed() {
    StreamDescription description = SampleSite::describe_clip();
    description.kind = StreamKind::live;
    description.segment_count.reset();
    stream = sign_stream(description, site.publisher).value();
  }

  Segment create_segment(SegmentNumber number) {
    return package_segment(*stream, number, payloads, site.publisher).value();
  }

  void cache_segment(SegmentNumber number) {
    const Segment segment = create_segment(number);
    CachedSegment& cached = store.insert_manifest(*stream, segment.manifest);
    for (unsigned layer = 0; layer < kMaxLayerCount; ++layer)
      store.insert_layer(cached, layer, segment.layers[layer]);
  }

  BlockRequest create_request(SegmentNumber number, std::uint8_t layer_count = kMaxLayerCount) {
    return {.key = {stream->id, number},
            .sequence = 1,
            .playback_layer_count = layer_count,
            .lifetime = 5s,
            .viewer_count = 1,
            .bids = {1, 1, 1, 1}};
  }

  UnicastDelivery& add_delivery(UnicastQueue& queue, std::uint64_t receiver,
                                const BlockRequest& request) {
    UnicastDelivery& delivery = *queue.create_delivery(LinkAddress{receiver}, stream, request);
    delivery.is_for_phone = radio.properties.is_access;
    delivery.admitted_layer_count = kMaxLayerCount;
    delivery.apply_request(request, scheduler.now());
    queue.on_delivery_updated(delivery);
    return delivery;
  }

  /// Runs the timers while the radio sends nothing.
  void run_blocked_for(Duration duration) { scheduler.run_until(scheduler.now() + duration); }

  /// Runs the timers, and records and empties the radio's queue every millisecond.
  void run_for(Duration duration) {
    for (; duration > 0s; duration -= 1ms) {
      run_blocked_for(1ms);
      if (!radio.frames.empty()) face.schedule_poll();
      for (const FakeRadio::SentFrame& sent : std::exchange(radio.frames, {})) record_frame(sent);
    }
  }

  void record_frame(const FakeRadio::SentFrame& sent) {
    visit_messages(sent.frame, [&](MessageType type, ByteSpan body) {
      if (type == MessageType::block_symbol) {
        symbols.push_back(
            {*decode_symbol_header(body), sent.destination, sent.category, scheduler.now()});
      } else if (type == MessageType::block_status) {
        statuses.push_back(*decode_block_status(body));
      } else if (type == MessageType::block_request) {
        requests.emplace_back(sent.destination, *decode_block_request(body));
      }
    });
  }

  std::ptrdiff_t count_symbols(unsigned layer) const {
    return std::ranges::count(symbols, layer, &SentSymbol::layer);
  }

  struct NullAuthenticator final : MessageAuthenticator {
    Bytes create_credential(Neighbor, const Digest&) override { return {}; }
    std::optional<LinkAddress> verify_claim(const SenderClaim& claim) override {
      return claim.sender.address;
    }
    LinkAddress resolve_alias(LinkAddress alias) const override { return alias; }
  } authenticator;
  SampleSite site;
  StreamPtr stream = sign_stream(SampleSite::describe_clip(), site.publisher).value();
  std::vector<Bytes> payloads = site.draw_payloads({75'000, 100'000, 150'000, 300'000});
  ManifestPtr layout = create_segment(0).manifest;
  Scheduler scheduler{TimePoint{100s}};
  MemoryStorage storage{scheduler};
  NodeObserver observer;
  Environment environment{scheduler, site.random, storage, observer};
  FakeRadio radio;
  LinkLayer link{environment, {&radio}, NodeRole::relay};
  Face& face = link.get_face(0);
  ForwarderOptions options;
  ContentStore store{std::size_t{64} << 20};
  StreamTable streams;
  Timer service_timer{scheduler, [] {}};
  PendingTable table{scheduler, service_timer, store, streams, 512};

  std::vector<SentSymbol> symbols;
  std::vector<BlockStatus> statuses;
  std::vector<std::pair<LinkAddress, BlockRequest>> requests;
};

}  // namespace ridgecast
