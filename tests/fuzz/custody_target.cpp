#include "content/sample_site.hpp"
#include "custody/messages.hpp"
#include "directory/messages.hpp"
#include "directory/records.hpp"
#include "fuzz/fuzz_target.hpp"

namespace ridgecast::fuzz {
namespace {

using namespace directory;

struct Fixture : SampleSite {
  Identity pole = issue_identity(site, {.label = "pole"}, random);
};

const Fixture& get_fixture() {
  static const Fixture fixture;
  return fixture;
}

template <typename Message>
Buffer encode_without_checksum(const Message& message) {
  const Bytes body = encode_message(message);
  return Buffer(ByteSpan(body).first(body.size() - kChecksumSize));
}

template <typename Message>
void check_message(ByteSpan body) {
  if (const auto message = decode_message<Message>(body)) {
    require_invariant(decode_message<Message>(encode_message(*message)).has_value(),
                      "a directory message's encoding decodes");
  }
}

}  // namespace

std::vector<Buffer> create_seed_inputs() {
  const Fixture& fixture = get_fixture();
  const ndn::Name name = parse_name("/site/live/main");
  const Buffer withdrawal = sign_withdrawal({name, 2, {{1}}}, fixture.site).value();
  const Bundle bundle{{withdrawal, fixture.site.certificate->packet}};
  return {
      withdrawal,
      sign_revocation({NodeId{1}, 1, {{2, 3}}}, fixture.site).value(),
      sign_announcement({AnnouncementId{1}, 2s, "text", {{"pole-*"}, {{1, 2, 3}}}}, fixture.site)
          .value(),
      encode_without_checksum(SyncRequest{.fingerprints = {1, 2}}),
      encode_without_checksum(SyncReply{.child_hashes = {1}, .records = bundle}),
      encode_without_checksum(RecordPush{bundle}),
      encode_without_checksum(QueryRequest{.query = CatalogQuery{name}}),
      encode_without_checksum(QueryReply{.streams = {StreamId{1}}, .records = bundle}),
      Buffer(custody::encode_offer({.items = {{{StreamId{2}, 1}, 4, {NodeId{1}}}}})),
      Buffer(custody::sign_receipt({.nonce = 7, .items = {{{StreamId{2}, 1}, 4}}}, fixture.pole))};
}

void run_input(ByteSpan input) {
  const Fixture& fixture = get_fixture();
  const Bytes body = append_checksum({input.begin(), input.end()});
  check_message<Summary>(body);
  check_message<SyncRequest>(body);
  check_message<SyncReply>(body);
  check_message<RecordPush>(body);
  check_message<QueryRequest>(body);
  check_message<QueryReply>(body);
  decode_record(Buffer(input));
  if (const auto offer = custody::decode_offer(input)) {
    require_invariant(std::ranges::equal(encode_offer(*offer), input), "an offer has one encoding");
  }
  TrustStore trust(fixture.site.certificate);
  if (const auto receipt = custody::verify_receipt(input, fixture.pole.get_id(), trust)) {
    require_invariant(receipt->nonce == 7 && receipt->items.size() == 1,
                      "only the signed receipt verifies");
  }
}

}  // namespace ridgecast::fuzz
