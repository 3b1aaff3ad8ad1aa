#include <gtest/gtest.h>

#include "forwarder/forwarder.hpp"
#include "link/messages.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

std::vector<Bytes> assemble_layers(const Result<Segment>& segment) {
  EXPECT_TRUE(segment) << segment.error().message;
  std::vector<Bytes> payloads;
  for (unsigned layer = 0; segment && layer < segment->layers.size(); ++layer) {
    payloads.push_back(assemble_layer(*segment, layer));
  }
  return payloads;
}

bool has_message(const Bytes& wire, MessageType type) {
  return find_first_message_type(decode_frame(wire).value()) == type;
}

class FetchTest : public testing::Test {
 protected:
  void publish_on_chain(std::size_t relay_count, double loss_ratio = 0) {
    chain = mesh.add_chain(relay_count, loss_ratio);
    publish_clip();
  }

  void publish_clip() {
    mesh.run_for(5s);
    stream = mesh.publish_clip(chain[0], "/site/clip", {payloads});
  }

  std::size_t add_phone(std::size_t neighbor, double loss_ratio = 0) {
    const std::size_t phone = mesh.add_node(NodeRole::phone);
    mesh.set_link(neighbor, phone, loss_ratio);
    return phone;
  }

  Result<Segment> download_clip(std::size_t node) {
    return mesh.resolve_name(node, "/site/clip").and_then([&](const StreamPtr& resolved) {
      return mesh.fetch_segment(node, {.stream = resolved, .purpose = Purpose::transfer});
    });
  }

  /// Plays the segment on all `phones` at once, and returns how many got at least
  /// `min_layer_count` layers, all of them correct.
  std::size_t play_together(const std::vector<std::size_t>& phones,
                            std::size_t min_layer_count = kMaxLayerCount) {
    std::vector<OperationHandle> fetches;
    fetches.reserve(phones.size());
    std::size_t correct_count = 0;
    for (const std::size_t phone : phones) {
      fetches.push_back(mesh.get_node(phone).get_consumer().fetch_segment(
          {.stream = stream}, [&](const auto& segment) {
            const std::vector<Bytes> layers = assemble_layers(segment);
            correct_count += layers.size() >= min_layer_count &&
                             std::ranges::mismatch(layers, payloads).in1 == layers.end();
          }));
    }
    mesh.run_for(5s);
    return correct_count;
  }

  /// Corrupts every repair symbol while 30 phones on lossy links play the segment.
  void expect_playback_despite_pollution(std::size_t min_layer_count) {
    std::vector<std::size_t> phones(30);
    std::ranges::generate(phones, [&] { return add_phone(chain[1], 0.25); });
    mesh.run_for(3s);
    mesh.frame_filter = [&](std::size_t, std::size_t, Bytes& wire) {
      visit_messages(decode_frame(wire).value(), [&](MessageType type, ByteSpan body) {
        const auto header = decode_symbol_header(body);
        if (type == MessageType::block_symbol && header->symbol >= header->packet_count)
          wire[100] ^= 1;
      });
      return true;
    };
    EXPECT_EQ(play_together(phones, min_layer_count), phones.size());
    EXPECT_TRUE(std::ranges::any_of(phones, [&](std::size_t phone) {
      return mesh.get_counter(phone, "drop.verification_failed") > 0;
    }));
  }

  TestMesh mesh;
  std::vector<Bytes> payloads = make_payloads(1, {25000, 37500, 62500, 125000});
  std::vector<std::size_t> chain;
  StreamPtr stream;
};

TEST_F(FetchTest, DeliversEveryLayerOverFiveHopsAtFortyPercentLoss) {
  publish_on_chain(5, 0.4);
  EXPECT_EQ(assemble_layers(download_clip(add_phone(chain.back(), 0.4))), payloads);
}

TEST_F(FetchTest, RepairsALostManifestWithoutRepeatingTheSymbols) {
  publish_on_chain(5);
  mesh.run_for(20s);
  std::size_t manifest_count = 0;
  std::size_t symbol_count = 0;
  mesh.frame_filter = [&](std::size_t, std::size_t receiver, Bytes& wire) {
    if (receiver != chain.back()) return true;
    symbol_count += has_message(wire, MessageType::block_symbol) ? 1 : 0;
    return !has_message(wire, MessageType::manifest) || ++manifest_count > 1;
  };
  const Result<Segment> segment = download_clip(chain.back());
  ASSERT_EQ(assemble_layers(segment), payloads);
  std::size_t packet_count = 0;
  for (const auto& packets : segment->layers) packet_count += packets.size();
  EXPECT_GE(manifest_count, 2U);
  EXPECT_EQ(symbol_count, packet_count);
}

TEST_F(FetchTest, DeliversOverASmallMtu) {
  mesh.mtu = 600;
  publish_on_chain(5, 0.1);
  EXPECT_EQ(assemble_layers(download_clip(chain.back())), payloads);
}

TEST_F(FetchTest, PhoneAnswersItsNeighborWhenAllPolesAreDead) {
  publish_on_chain(1);
  const std::size_t holder = add_phone(chain[1]);
  ASSERT_TRUE(download_clip(holder));
  for (const std::size_t node : chain) mesh.kill_node(node);
  EXPECT_EQ(assemble_layers(download_clip(add_phone(holder, 0.2))), payloads);
}

TEST_F(FetchTest, PhoneForwardsForANeighborWithNoPoleInRange) {
  publish_on_chain(1);
  EXPECT_EQ(assemble_layers(download_clip(add_phone(add_phone(chain[1])))), payloads);
}

TEST_F(FetchTest, PhoneWithSharingOffSendsNoData) {
  publish_on_chain(1);
  const std::size_t holder = mesh.add_node(NodeRole::phone, {.sharing_kbps = 0});
  mesh.set_link(holder, chain[1]);
  ASSERT_TRUE(download_clip(holder));
  EXPECT_FALSE(download_clip(add_phone(holder)));
}

TEST_F(FetchTest, FindsACustodianWhenThePublisherIsGone) {
  publish_on_chain(6);
  mesh.kill_node(chain[0]);
  mesh.run_for(20s);
  EXPECT_EQ(assemble_layers(download_clip(chain.back())), payloads);
}

TEST_F(FetchTest, EndsByItsDeadlineWhenNoCopyIsReachable) {
  publish_on_chain(6);
  mesh.kill_node(chain[4]);
  const TimePoint start = mesh.scheduler.now();
  EXPECT_FALSE(mesh.fetch_segment(chain.back(), {.stream = stream, .timeout = 3s}));
  EXPECT_LE(mesh.scheduler.now() - start, 3s);
}

TEST_F(FetchTest, RepairsCorruptFramesAtTheNextHop) {
  publish_on_chain(6);
  mesh.frame_filter = [&](std::size_t sender, std::size_t, Bytes& wire) {
    if (sender == chain[4] && mesh.random.draw_fraction() < 0.3)
      wire[mesh.random.draw_index(wire.size())] ^= 0x55;
    return true;
  };
  EXPECT_EQ(assemble_layers(download_clip(chain[6])), payloads);
  EXPECT_GT(mesh.get_counter(chain[5], "drop.verification_failed"), 0);
  EXPECT_EQ(mesh.get_counter(chain[6], "drop.verification_failed"), 0);
}

TEST_F(FetchTest, CrowdSharesOneUpstreamCopyAndOneBroadcast) {
  publish_on_chain(4);
  std::vector<std::size_t> phones(30);
  std::ranges::generate(phones, [&] { return add_phone(chain[4], 0.25); });
  const std::size_t listener = add_phone(chain[4]);
  mesh.run_for(3s);
  std::map<std::size_t, std::size_t> symbols_by_receiver;
  mesh.frame_filter = [&](std::size_t, std::size_t receiver, Bytes& wire) {
    symbols_by_receiver[receiver] += has_message(wire, MessageType::block_symbol);
    return true;
  };
  EXPECT_EQ(play_together(phones), phones.size());
  const std::size_t packet_count = 250000 / 1300 + 8;
  EXPECT_LE(symbols_by_receiver[chain[4]], packet_count);
  EXPECT_GT(symbols_by_receiver[listener], packet_count);
  EXPECT_LT(symbols_by_receiver[listener], 2 * packet_count);
}

TEST_F(FetchTest, PollutedRepairSymbolsAreRejectedAndReplaced) {
  // Admission may grant fewer layers to a phone that joins a broadcast late, with no pollution.
  const Strategy without_admission{.create_transport = [](const TransportContext& context) {
    return create_forwarder(context, {.use_admission = false});
  }};
  chain = {mesh.add_node(NodeRole::publisher),
           mesh.add_node(NodeRole::relay, {}, without_admission)};
  mesh.set_link(chain[0], chain[1]);
  publish_clip();
  expect_playback_despite_pollution(kMaxLayerCount);
}

TEST_F(FetchTest, PollutedRepairSymbolsAreReplacedWithAdmissionToo) {
  publish_on_chain(1);
  expect_playback_despite_pollution(kMaxLayerCount - 1);
}

TEST_F(FetchTest, AdmissionGrantsAllLayersDespitePollutedRepairSymbols) {
  publish_on_chain(1);
  expect_playback_despite_pollution(kMaxLayerCount);
}

TEST_F(FetchTest, PoleWithALowBatteryPassesOnTwoLayersForPlayback) {
  publish_on_chain(2);
  mesh.get_node(chain.back()).set_battery_level(0.05);
  const std::size_t phone = add_phone(chain.back());
  mesh.run_for(5s);
  const StreamPtr resolved = mesh.resolve_name(phone, "/site/clip").value();
  EXPECT_EQ(mesh.fetch_segment(phone, {.stream = resolved}).value().layers.size(), 2);
  EXPECT_EQ(assemble_layers(download_clip(phone)), payloads);
}

}  // namespace
}  // namespace ridgecast::test
