#pragma once

#include <map>
#include <optional>

#include "base/buffer.hpp"
#include "base/result.hpp"
#include "base/time.hpp"
#include "link/access_category.hpp"

namespace ridgecast::http {

using Query = std::map<std::string, std::string, std::less<>>;

struct Request {
  std::string method;  ///< A HEAD request appears as "GET".
  std::string path;    ///< Percent-encoded, as the client sent it.
  Query query;
  std::string host;  ///< The Host header, which may have a port.
  std::string authorization;
  std::string user_agent;
  std::string if_none_match;
  std::string client_address;
  /// The client that a proxy on this host names in X-Forwarded-For, or an empty string.
  std::string forwarded_address;
  bool accepts_gzip = false;
  bool is_from_loopback = false;
  /// The client has the very address to which it connected.
  bool is_from_own_host = false;
  bool is_encrypted = false;
  std::string body;
};

/// Any number of responses can share one body.
using Body = std::shared_ptr<const Bytes>;

inline Body create_body(std::string_view text) {
  return std::make_shared<const Bytes>(text.begin(), text.end());
}

struct Response {
  unsigned status = 200;
  std::string content_type;
  Body body;
  std::string cache_control = "no-store";
  std::vector<std::pair<std::string, std::string>> headers;
  /// Set it for a response that has already waited for its turn. If it is absent, a short body goes
  /// at once as video, and any other waits for the Server's ResponseScheduler.
  std::optional<AccessCategory> category;
  bool is_last_on_connection = false;
};

struct WebSocketMessage {
  bool is_text = false;
  /// The message is `prefix` followed by `body_part`, which lies in `body` and is not copied.
  Bytes prefix;
  Body body;
  ByteSpan body_part;
  /// The connection's next snapshot replaces this one if it is still waiting behind another
  /// message.
  bool is_snapshot = false;
};

/// The sending side of one WebSocket. It outlives its session.
class WebSocket {
 public:
  virtual ~WebSocket() = default;
  /// Queues `message`. Returns false, and drops it, if the connection's queue is full.
  virtual bool send_message(WebSocketMessage message) = 0;
  /// Returns the bytes of all messages that the client has not acknowledged.
  virtual std::size_t get_outstanding_bytes() = 0;
  /// Returns true if those bytes wait for the client to read, and none is on its way.
  virtual bool is_receiver_stalled() = 0;
  virtual void set_access_category(AccessCategory category) = 0;
  /// Discards what is unsent and resets the connection. The session is destroyed after this call.
  virtual void abort_connection() = 0;
};

/// Receives the messages of one WebSocket. It is destroyed when the connection closes.
class WebSocketSession {
 public:
  virtual ~WebSocketSession() = default;
  virtual void on_message_received(ByteSpan message, bool is_text) = 0;
};
using WebSocketFactory = std::function<std::unique_ptr<WebSocketSession>(WebSocket&)>;

/// One request and its pending response. It stays valid for the operations that it holds.
class Exchange {
 public:
  virtual ~Exchange() = default;
  virtual const Request& get_request() const = 0;
  /// Keeps `operation` until the client's next request, or until it disconnects.
  virtual void hold_operation(OperationHandle operation) = 0;
  /// Returns the bytes of the response that the client has not acknowledged.
  virtual std::size_t get_outstanding_bytes() = 0;
  /// Returns true if those bytes wait for the client to read, and none is on its way.
  virtual bool is_receiver_stalled() = 0;
  /// Lets a page of any origin read the response, whatever its status.
  virtual void allow_any_origin() = 0;
  /// A handler calls exactly one of these two functions, once.
  virtual void send_response(Response response) = 0;
  virtual void accept_websocket(std::size_t max_message_size, WebSocketFactory create_session) = 0;
};

}  // namespace ridgecast::http
