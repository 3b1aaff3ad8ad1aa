#include "gateway/fault_relay.hpp"

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "control/json.hpp"
#include "gateway/responses.hpp"
#include "runtime/event_loop.hpp"

namespace ridgecast::gateway {
namespace {

using boost::system::error_code;

constexpr std::size_t kMaxReplySize = 4096;

/// The state of one call, shared with its pending read.
struct FaultCall {
  /// Null once the client has disconnected.
  http::Exchange* exchange;
  boost::asio::local::stream_protocol::socket socket;
  std::string reply;

  void finish_call(const error_code& error) const {
    if (exchange == nullptr) return;
    if (error) return send_error(*exchange, {ErrorCode::no_route, "emulator: " + error.message()});
    const Json json = Json::parse(reply, nullptr, /*allow_exceptions=*/false);
    if (!json.is_object() || json.contains("error")) {
      return send_error(*exchange, {ErrorCode::invalid_input, "emulator: " + reply});
    }
    exchange->send_response(create_json_response(json));
  }
};

class FaultOperation final : public Operation {
 public:
  FaultOperation(Scheduler& scheduler, std::shared_ptr<FaultCall> call)
      : call_(std::move(call)), timer_(scheduler, [this] { close_socket(); }) {
    timer_.start_after(kMaxRequestLifetime);
  }
  ~FaultOperation() override {
    call_->exchange = nullptr;
    close_socket();
  }

 private:
  void close_socket() {
    error_code ignored_error;
    call_->socket.close(ignored_error);
  }

  std::shared_ptr<FaultCall> call_;
  Timer timer_;
};

}  // namespace

void relay_fault(http::Exchange& exchange, EventLoop& loop,
                 const std::filesystem::path& fault_socket) {
  const Json fault = Json::parse(exchange.get_request().body, nullptr, /*allow_exceptions=*/false);
  if (!fault.is_object()) {
    return send_error(exchange, {ErrorCode::invalid_input, "the body must be a JSON object"});
  }
  const auto call = std::make_shared<FaultCall>(
      FaultCall{&exchange, boost::asio::local::stream_protocol::socket(loop.get_io_context())});
  // Neither call blocks: the socket is local, and the line is far smaller than its buffer.
  error_code error;
  call->socket.connect(fault_socket.string(), error);
  if (!error) write(call->socket, boost::asio::buffer(format_json(fault) + '\n'), error);
  if (error) return call->finish_call(error);
  async_read_until(call->socket, boost::asio::dynamic_buffer(call->reply, kMaxReplySize), '\n',
                   [call](const error_code& error, std::size_t) { call->finish_call(error); });
  exchange.hold_operation(std::make_unique<FaultOperation>(loop.get_scheduler(), call));
}

}  // namespace ridgecast::gateway
