#pragma once

#include "gateway/playout/live_edge_tracker.hpp"
#include "testbed/browser/copy_socket.hpp"
#include "testbed/browser/messages.hpp"

namespace ridgecast::testbed {

/// What Ridgecast's gateway and the `cdn` proxy have in common: they accept requests and resolve
/// names. A subclass's destructor calls TcpHost::stop_server().
class HttpServer {
 public:
  HttpServer(HttpHost& host, AccessCategory listener_category);
  virtual ~HttpServer() = default;

 protected:
  HttpHost& get_host() const { return host_; }
  static void send_error(ServerExchange& exchange, ErrorCode code, Duration retry_after = {});

 private:
  virtual void serve_segment(ServerExchange& exchange, const StreamPtr& stream,
                             const HttpQuery& query) = 0;
  virtual gateway::LiveEdgeTracker& get_live_edges() = 0;

  void on_request(ServerExchange& exchange, const Buffer& request);
  void serve_stream(ServerExchange& exchange, const Result<StreamPtr>& stream);
  void send_stream(ServerExchange& exchange, const StreamPtr& stream,
                   const Result<SegmentNumber>& live_edge);

  HttpHost& host_;
  PoleCopySockets copy_sockets_{host_};
};

}  // namespace ridgecast::testbed
