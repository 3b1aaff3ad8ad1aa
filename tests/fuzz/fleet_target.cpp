#include "fleet/distributor.hpp"
#include "fuzz/fuzz_target.hpp"
#include "security/signed_data.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::fuzz {
namespace {

using namespace fleet;

/// A pole that has an order and the first block of its package.
struct Fixture {
  Fixture() {
    mesh.add_node(NodeRole::relay);
    distributor.emplace(mesh.get_node(0));
    distributor->submit_order(order_packet);
    distributor->submit_block(file, 0, sign_block(package, file, 0, mesh.site));
  }

  test::TestMesh mesh{1};
  Bytes package = test::make_payloads(1, {kChunkSize * kChunksPerBlock + 1})[0];
  FileId file = compute_file_id(package);
  Order order{2, {1, file}, {2, file, {7, 9}}, {NodeId{3}}, 30s, true};
  Buffer order_packet = sign_order(order, mesh.site);
  std::optional<Distributor> distributor;
};

Fixture& get_fixture() {
  static Fixture fixture;
  return fixture;
}

void check_order(const Buffer& packet, const Identity& site) {
  const Result<Order> order = decode_order(packet);
  if (!order) return;
  require_invariant(decode_order(sign_order(*order, site)).value() == *order,
                    "an order's encoding decodes");
  for (const FileId file : order->list_files())
    require_invariant(file.get_block_count() <= UINT16_MAX, "a block's index has 16 bits");
}

}  // namespace

std::vector<Buffer> create_seed_inputs() {
  const Fixture& fixture = get_fixture();
  const Certificate& site = *fixture.mesh.site.certificate;
  Bytes state;
  ByteWriter writer(state);
  writer.write_integer<std::uint32_t>(3);
  writer.write_integer<std::uint64_t>(4);
  write_file_id(writer, fixture.file);
  writer.write_integer<std::uint16_t>(2);
  return {fixture.order_packet,
          Buffer(ndn::get_data_content(fixture.order_packet)),
          sign_block(fixture.package, fixture.file, 1, fixture.mesh.site)[0],
          ndn::encode_interest(
              {.name = make_fleet_name(site, "state").append_component({.value = state})}),
          ndn::encode_interest({.name = make_fleet_name(site, kOrderKeyword)}),
          ndn::encode_interest({.name = make_chunk_name(make_fleet_name(site), fixture.file, 1)})};
}

/// Tries `input` as an order, as an order's content, and as a neighbour's frame.
void run_input(ByteSpan input) {
  Fixture& fixture = get_fixture();
  const Identity& site = fixture.mesh.site;
  check_order(Buffer(input), site);
  ndn::Name name = make_fleet_name(*site.certificate, kOrderKeyword);
  name.append_number(ndn::component_type::kVersion, 1);
  check_order(ndn::encode_digest_data({.name = name, .content = input}), site);

  fixture.mesh.get_node(0).on_bytes_received({0, LinkAddress{9}}, input);
  fixture.mesh.run_for(10ms);
  const FileStore& store = fixture.distributor->get_store();
  require_invariant(store.get_order() == fixture.order, "only the signed order is accepted");
  require_invariant(store.get_block_count(fixture.file) >= 1, "no packet removes a block");
}

}  // namespace ridgecast::fuzz
