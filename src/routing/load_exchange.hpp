#pragma once

#include "routing/router_base.hpp"
#include "routing/secure_link.hpp"

namespace ridgecast::routing {

/// Returns how much a sender's airtime counts in stream trees; about 1 on an ordinarily loaded
/// channel. `own_price` is that of the sender's AirtimeReport.
double compute_load_factor(const ChannelState& channel, double own_price);

/// Exchanges each backbone face's airtime report and load factor with the neighbours.
class LoadExchange {
 public:
  LoadExchange(MessageLink& link, SecureLink& secure_link, const RouterListeners& listeners);

  void set_report(FaceId face, Bytes report, bool is_urgent);
  /// Appends this node's records to a hello on `face`.
  void append_records(FaceId face, Bytes& records);

 private:
  MessageLink& link_;
  SecureLink& secure_link_;
  const RouterListeners& listeners_;
  std::map<FaceId, Bytes> reports_;
};

}  // namespace ridgecast::routing
