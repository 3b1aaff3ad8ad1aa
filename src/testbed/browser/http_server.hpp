#pragma once

#include <list>
#include <map>

#include "gateway/playout/live_edge_tracker.hpp"
#include "testbed/browser/copy_socket.hpp"
#include "testbed/browser/messages.hpp"

namespace ridgecast::testbed {

/// What Ridgecast's gateway and the `cdn` proxy have in common: they accept requests and resolve
/// names. A subclass's destructor calls stop_server().
class HttpServer {
 public:
  struct Limits {
    std::size_t max_connection_count = 0;
    Duration idle_timeout{};
  };

  HttpServer(HttpHost& host, Limits limits);
  virtual ~HttpServer() = default;

 protected:
  HttpHost& get_host() const { return host_; }
  void stop_server();
  static void send_error(ServerExchange& exchange, ErrorCode code, Duration retry_after = {});

 private:
  virtual void serve_segment(ServerExchange& exchange, const StreamPtr& stream,
                             const HttpQuery& query) = 0;
  virtual gateway::LiveEdgeTracker& get_live_edges() = 0;

  void accept_connection(std::unique_ptr<TcpSocket> socket);
  void serve_file(ServerExchange& exchange, std::uint32_t size);
  void on_request(ServerExchange& exchange, const Buffer& request);
  void serve_stream(ServerExchange& exchange, const Result<StreamPtr>& stream);
  void send_stream(ServerExchange& exchange, const StreamPtr& stream,
                   const Result<SegmentNumber>& live_edge);

  HttpHost& host_;
  Limits limits_;
  PoleCopySockets copy_sockets_{host_};
  /// Zeroed bodies, by size.
  std::map<std::uint32_t, Slices> files_;
  std::list<std::optional<ServerExchange>> exchanges_;
};

}  // namespace ridgecast::testbed
