#pragma once

#include "testbed/browser/messages.hpp"
#include "testbed/tcp/tcp_host.hpp"

namespace ridgecast::testbed {

/// A page's connection to the address that all poles share. It carries HTTP requests and, after an
/// `upgrade_request` has been answered, WebSocket messages. Destruction resets it.
class PoleConnection {
 public:
  /// Each may send, replace the handlers or destroy the connection. No function of the connection
  /// calls one.
  struct Handlers {
    /// `started_at` is when the first bytes of the message arrived.
    std::function<void(Message, TimePoint started_at)> on_message;
    /// Optional. A segment's header, or one more of its parts, has arrived.
    std::function<void()> on_part;
    std::function<void()> on_closed;
  };

  virtual ~PoleConnection() = default;
  virtual void set_handlers(Handlers handlers) = 0;
  /// Queues `message` behind the earlier ones, also before the handshake has ended.
  virtual void send_message(const Message& message) = 0;
};

using PoleConnector = std::function<std::unique_ptr<PoleConnection>()>;

/// Returns a connection on the model of TCP. `slice_size` is the largest payload of one frame.
std::unique_ptr<PoleConnection> open_model_connection(TcpHost& tcp, Scheduler& scheduler,
                                                      std::size_t slice_size);

}  // namespace ridgecast::testbed
