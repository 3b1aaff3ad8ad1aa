#pragma once

#include <list>

#include "sharing/copy_server.hpp"
#include "testbed/browser/http_host.hpp"

/// The two ends of the gateway's /copies WebSocket. An offer is a TCP exchange that the page
/// starts, and a read is one that the pole starts; each frame of a response is one message.
namespace ridgecast::testbed {

class PageCopySocket {
 public:
  PageCopySocket(HttpHost& host, const sharing::CopyStore& store);
  ~PageCopySocket() { host_.tcp.stop_server(); }

  void start_offers() { server_.start_offers(); }

 private:
  void send_message(const sharing::Message& message);

  HttpHost& host_;
  std::optional<Neighbor> pole_;
  std::unique_ptr<ClientExchange> offer_;
  /// The response to the read that is being handled.
  Slices chunks_;
  sharing::CopyServer server_;
};

class PoleCopySockets {
 public:
  explicit PoleCopySockets(HttpHost& host) : host_(host) {}

  /// Returns false if `request` is not an offer.
  bool try_serve_offer(ServerExchange& exchange, const Buffer& request);

 private:
  void on_message(Neighbor page, ByteSpan bytes);
  void send_message(Neighbor page, const sharing::Message& message);

  HttpHost& host_;
  /// The response to the offer that is being handled.
  Buffer offer_reply_;
  struct Read {
    std::unique_ptr<ClientExchange> exchange;
    std::optional<Timer> timeout_timer;
  };
  std::list<Read> reads_;
};

}  // namespace ridgecast::testbed
