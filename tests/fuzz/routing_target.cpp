#include <set>

#include "fuzz/busy_mesh.hpp"
#include "fuzz/fuzz_target.hpp"
#include "link/link_layer.hpp"
#include "routing/secure_link.hpp"

namespace ridgecast::fuzz {
namespace {

constexpr std::size_t kPole = 1;

/// Adds a second pole, whose SecureLink authenticates any records. No mutation would find a tag.
struct Fixture : BusyMesh {
  Fixture() {
    set_link(kPole, sender_index);
    require_invariant(run_until([this] { return neighbors.count_adjacencies(0) > 0; }),
                      "the sender has a session with the pole");
    run_for(100ms);
  }

  std::size_t sender_index = add_node(NodeRole::relay);
  Node& sender = get_node(sender_index);
  Environment& environment = sender.get_environment();
  MessageLink& message_link = sender.get_link_layer();
  Identity identity = sender.get_config().identity.value();
  routing::NeighborTable neighbors;
  routing::ControlBudget budget{environment, message_link, /*is_pole=*/true};
  routing::RouteTable routes{environment, neighbors, identity.get_id(), true};
  routing::Authenticator authenticator{environment, message_link, sender.get_trust_store(),
                                       identity,    neighbors,    budget};
  routing::NeighborSelector selector{environment, message_link,  neighbors,
                                     routes,      authenticator, budget};
  routing::SecureLink link{environment, message_link, neighbors, selector, budget, true};
};

}  // namespace

/// Returns the records of a handover, of a fetch, and of a search after the publisher has left.
std::vector<Buffer> create_seed_inputs() {
  std::set<Bytes> records{
      routing::encode_record(routing::RecordType::airtime_report, Bytes(10, 50))};
  test::TestMesh mesh;
  mesh.frame_filter = [&](std::size_t, std::size_t, Bytes& wire) {
    visit_messages(decode_frame(wire).value(), [&](MessageType type, ByteSpan body) {
      if (type != MessageType::routing) return;
      const ByteSpan value = ByteReader(body.subspan(1)).read_element().value;
      if (!value.empty()) records.emplace(value.begin(), value.end());
    });
    return true;
  };
  const std::size_t last_pole = mesh.add_chain(5).back();
  mesh.run_for(5s);
  const StreamPtr clip = mesh.publish_clip(0, "/site/clip", {2, test::make_payloads(1)});
  mesh.fetch_segment(last_pole, {clip, 0}).value();
  mesh.run_for(10s);
  mesh.set_link(0, 1, 1);
  mesh.fetch_segment(last_pole, {clip, 1}).value();
  return {records.begin(), records.end()};
}

// The input is the records of one authenticated routing message.
void run_input(ByteSpan input) {
  auto& fixture = get_shared_mesh<Fixture>();
  // The budget never refuses a reply.
  fixture.link.send_records({0, LinkAddress{kPole}}, input, routing::ControlClass::reply);
  fixture.run_for(2ms);
}

}  // namespace ridgecast::fuzz
