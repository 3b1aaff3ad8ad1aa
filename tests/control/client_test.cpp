#include "control/client.hpp"

#include <future>

#include "control/message.hpp"
#include "runtime/loop_fixture.hpp"
#include "runtime/unix_server.hpp"

namespace ridgecast::control {
namespace {

/// A daemon that always reports readiness, and starts to catch up again before each of the first
/// `refusal_count` other requests.
class ControlClientTest : public LoopFixture {
 protected:
  void answer_request(ElementStream& stream, ByteSpan wire) {
    Json reply = {{"result", result}};
    if (decode_message(wire).header.at("method") == "get_status") {
      reply = {{"result", {{"is_ready", true}}}};
    } else if (refusal_count > 0) {
      --refusal_count;
      reply = {{"error", Error{refusal_code, "refused"}}};
    }
    encode_message(reply, {}, stream.prepare_output());
  }

  template <typename Query>
  auto run_query(Query query) {
    auto answer = std::async(std::launch::async, [&] {
      Client client(directory / "control");
      client.wait_until_ready();
      return query(client);
    });
    run_until([&] { return answer.wait_for(0s) == std::future_status::ready; });
    return answer.get();
  }

  const ndn::Name name = ndn::Name::parse_uri("/site/clip").value();
  Json result;
  int refusal_count = 2;
  ErrorCode refusal_code = ErrorCode::not_ready;
  Counters counters;
  UnixServer server{loop,
                    counters,
                    directory / "control",
                    std::filesystem::perms::owner_all,
                    {kMaxMessageSize, [this](ElementStream& stream) {
                       return [this, &stream](ByteSpan wire) { answer_request(stream, wire); };
                     }}};
};

TEST_F(ControlClientTest, VersionQueryOutlastsACatchUpThatStartsAfterReadiness) {
  result = 7;
  EXPECT_EQ(run_query([&](Client& client) { return client.get_highest_version(name); }), 7U);
  EXPECT_EQ(refusal_count, 0);
}

TEST_F(ControlClientTest, HistoryQueryOutlastsACatchUpThatStartsAfterReadiness) {
  result = Json::array();
  EXPECT_EQ(run_query([&](Client& client) { return client.get_history(name); }).name, name);
  EXPECT_EQ(refusal_count, 0);
}

TEST_F(ControlClientTest, OtherErrorsEndAQuery) {
  refusal_code = ErrorCode::unauthorized;
  EXPECT_THROW(run_query([&](Client& client) { return client.get_history(name); }), Failure);
  EXPECT_EQ(refusal_count, 1);
}

}  // namespace
}  // namespace ridgecast::control
