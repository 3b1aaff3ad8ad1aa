#include "lineup_client.hpp"

#include "control/json.hpp"
#include "control/message.hpp"
#include "directory/records.hpp"
#include "runtime/failure.hpp"
#include "runtime/wall_clock.hpp"

namespace ridgecast::cli {

ShowDocument fetch_site_document(control::Client& client, ShowKind kind) {
  const control::Message reply = client.call_method(
      "get_site_document",
      {{"is_logo", kind == ShowKind::logo}, {"is_night", kind == ShowKind::night}}, {});
  const Json& result = reply.header.at("result");
  return {.subject = result.at("subject"),
          .sequence = result.at("sequence"),
          .age = result.value("age", Duration{}),
          .content = Buffer(reply.attachments.at(0))};
}

std::vector<Buffer> sign_site_document(RecordSession& session, ShowKind kind, ByteSpan content) {
  const ShowDocument current = fetch_site_document(session.client, kind);
  if (std::ranges::equal(current.content, content)) return {};
  const ndn::Name site_prefix = get_content_name(session.signer.certificate->prefix);
  return get_or_throw(sign_show_document(
      kind, site_prefix, choose_show_sequence({&current, 1}, site_prefix, read_wall_clock()),
      content, session.signer));
}

Lineup fetch_lineup(control::Client& client) {
  client.wait_until_ready();
  auto lineup = decode_lineup(fetch_site_document(client, ShowKind::lineup).content);
  if (!lineup)
    throw Failure(ErrorCode::not_found, "the site has no line-up; run 'ridgecast lineup import'");
  return std::move(*lineup);
}

std::vector<StreamPtr> fetch_feeds(control::Client& client) {
  return client.list_catalog({.kind = StreamKind::live, .limit = 100}).streams;
}

}  // namespace ridgecast::cli
