#include "gateway/crew_socket.hpp"

#include <fmt/format.h>

#include "control/base64.hpp"
#include "gateway/crew_call.hpp"
#include "gateway/crew_credential.hpp"
#include "gateway/operator_routes.hpp"
#include "gateway/responses.hpp"
#include "gateway/segment_routes.hpp"
#include "ndn/data.hpp"
#include "night/sleep_controller.hpp"

namespace ridgecast::gateway {
namespace {

constexpr std::size_t kMaxCrewMessageSize = 8192;
constexpr Duration kCrewCallTimeout = 30s;

void identify_device(CrewCall& call) {
  const Certificate& certificate = *call.certificate;
  call.send_result({{"label", certificate.label},
                    {"scope", to_string(*get_crew_scope(certificate))},
                    {"prefix", certificate.prefix},
                    {"not_after", certificate.not_after},
                    {"pole", call.node.get_config().identity->certificate->label},
                    {"has_position", call.node.get_config().position.has_value()}});
}

void run_action(CrewCall& call) {
  const std::string name = call.request.at("action");
  if (name == "identify") return identify_device(call);
  for (const auto& actions :
       {list_replay_actions(), list_safety_actions(), list_screen_actions()}) {
    const auto action = std::ranges::find(actions, name, &CrewAction::name);
    if (action == actions.end()) continue;
    const CrewScope scope = *get_crew_scope(*call.certificate);
    if (std::ranges::count(action->scopes, scope) > 0) return action->run(call);
    throw Failure(ErrorCode::unauthorized,
                  fmt::format("the credential '{}' has the scope '{}', which does not allow '{}'",
                              call.certificate->label, to_string(scope), name));
  }
  throw_invalid_input("unknown action '{}'", name);
}

class CrewSession final : public http::WebSocketSession, private CrewCall {
 public:
  CrewSession(http::WebSocket& socket, Node& own_node, PlayoutService& own_playout,
              const std::optional<cell::Client>& client)
      : CrewCall(own_node, own_playout),
        socket_(socket),
        challenge_(draw_challenge(node.get_environment().random)),
        step_timer_(node.get_environment().scheduler,
                    [this] { run_step(std::exchange(delayed_step_, {})); }),
        timeout_timer_(node.get_environment().scheduler, [this] { socket_.abort_connection(); }) {
    if (client) viewer = client->id;
    timeout_timer_.start_after(kCrewCallTimeout);
    send_json({{"challenge", *challenge_}});
  }

  void on_message_received(ByteSpan bytes, bool /*is_text*/) override {
    if (!challenge_ && !on_signature_) return socket_.abort_connection();
    const auto challenge = std::exchange(challenge_, {});
    const auto on_signature = std::exchange(on_signature_, {});
    run_step([&] {
      const Json message = Json::parse(bytes);
      const std::string signature = message.at("signature");
      if (!challenge) return on_signature(decode_web_signature(signature));
      // Until it has caught up, a pole may lack the device's revocation.
      if (!node.get_directory().is_ready())
        throw Failure(ErrorCode::not_ready, "this pole is starting; try again in a few seconds");
      const std::string text = message.at("request");
      certificate = authenticate_device(node.get_trust_store(),
                                        message.at("certificate").get_ref<const std::string&>(),
                                        *challenge, text, signature);
      node.get_sleep_controller().record_crew_call();
      request = Json::parse(text);
      run_action(*this);
    });
  }

 private:
  Identity get_draft_identity() override {
    return {PrivateKey::generate_key(node.get_environment().random), certificate};
  }

  void request_signature(const Buffer& draft, std::function<void(Buffer)> on_signed) override {
    const ndn::Data data = *ndn::decode_data(draft);
    on_signature_ = [data, on_signed = std::move(on_signed)](const Bytes& signature) {
      on_signed(ndn::Encoder()
                    .add_encoded(data.signed_bytes)
                    .add_bytes(ndn::tlv::kSignatureValue, signature)
                    .to_packet(ndn::tlv::kData));
    };
    send_json({{"sign", encode_base64(data.signed_bytes)}});
  }

  void hold_operation(OperationHandle operation) override {
    operations_.push_back(std::move(operation));
  }

  void run_step(const Step& step) override {
    try {
      step();
    } catch (const Failure& failure) {
      send_json({{"error", Error{failure.get_code(), failure.what()}}});
    } catch (const Json::exception& error) {
      send_json({{"error", Error{ErrorCode::invalid_input,
                                 fmt::format("malformed request: {}", error.what())}}});
    }
  }

  void run_step_after(Duration delay, Step step) override {
    delayed_step_ = std::move(step);
    step_timer_.start_after(delay);
  }

  void send_result(const Json& result) override { send_json({{"result", result}}); }

  void send_json(const Json& message) {
    const std::string text = format_json(message);
    socket_.send_message({.is_text = true, .prefix = Bytes(text.begin(), text.end())});
  }

  http::WebSocket& socket_;
  /// Absent once the request has arrived.
  std::optional<std::string> challenge_;
  std::function<void(const Bytes&)> on_signature_;
  std::vector<OperationHandle> operations_;
  Step delayed_step_;
  Timer step_timer_;
  Timer timeout_timer_;
};

}  // namespace

void open_crew_socket(http::Exchange& exchange, Node& node, PlayoutService& playout) {
  if (!is_confidential(exchange.get_request()))
    return send_error(exchange, {ErrorCode::unauthorized, "crew requests need HTTPS"});
  if (!node.get_config().identity)
    return send_error(exchange, {ErrorCode::not_found, "crew requests need a pole's gateway"});
  exchange.accept_websocket(
      kMaxCrewMessageSize,
      [&node, &playout, client = describe_client(exchange.get_request())](http::WebSocket& socket) {
        return std::make_unique<CrewSession>(socket, node, playout, client);
      });
}

}  // namespace ridgecast::gateway
