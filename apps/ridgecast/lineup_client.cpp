#include "lineup_client.hpp"

#include "control/json.hpp"
#include "control/message.hpp"
#include "runtime/failure.hpp"

namespace ridgecast::cli {

ShowDocument fetch_site_document(control::Client& client, ShowKind kind) {
  const control::Message reply =
      client.call_method("get_site_document", {{"is_logo", kind == ShowKind::logo}}, {});
  const Json& result = reply.header.at("result");
  return {.subject = result.at("subject"),
          .sequence = result.at("sequence"),
          .content = Buffer(reply.attachments.at(0))};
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
