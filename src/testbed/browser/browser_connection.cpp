#include "testbed/browser/browser_connection.hpp"

#include <utility>

namespace ridgecast::testbed {
namespace {

constexpr Duration kAssociationPollPeriod = 50ms;

}  // namespace

BrowserConnection::BrowserConnection(HttpHost& host)
    : host_(host), association_timer_(host.get_scheduler(), [this] { follow_association(); }) {}

void BrowserConnection::start_request(HttpQuery query, ResponseHandler on_response) {
  exchange_.reset();
  query_ = std::move(query);
  requested_at_ = host_.now();
  on_response_ = std::move(on_response);
  follow_association();
}

void BrowserConnection::cancel_request() {
  exchange_.reset();
  association_timer_.cancel();
}

std::optional<Neighbor> find_pole(const HttpHost& host) {
  // A wire or an ad hoc network has no association.
  if (host.node.get_link_layer().get_properties(0).is_backbone)
    return host.node.get_router().find_pole();
  const std::optional<LinkAddress> address = host.ports[0]->get_access_point();
  return address ? std::optional(Neighbor{0, *address}) : std::nullopt;
}

void BrowserConnection::follow_association() {
  association_timer_.start_after(kAssociationPollPeriod);
  const std::optional<Neighbor> pole = find_pole(host_);
  if (pole && (!exchange_ || exchange_->get_server() != pole)) send_request(*pole);
}

void BrowserConnection::send_request(Neighbor pole) {
  const Duration elapsed = host_.now() - std::exchange(requested_at_, host_.now());
  query_.enhancement_timeout -= std::min(query_.enhancement_timeout, elapsed);
  query_.stalled_time += std::max(elapsed - query_.buffered_time, 0us);
  query_.buffered_time -= std::min(query_.buffered_time, elapsed);
  exchange_ = host_.tcp.send_request(
      {.server = pole,
       .payload = encode_http_query(query_, host_.slice_size),
       .needs_connection = std::exchange(idle_server_, std::nullopt) != pole},
      std::bind_front(&BrowserConnection::on_exchange_ended, this));
}

void BrowserConnection::on_exchange_ended(const Result<Slices>& slices) {
  if (slices) idle_server_ = exchange_->get_server();
  transfer_time_ = host_.now() - exchange_->get_response_start().value_or(host_.now());
  cancel_request();
  std::exchange(on_response_,
                {})(slices ? decode_http_response(*slices) : HttpResponse{slices.error().code});
}

}  // namespace ridgecast::testbed
