#include "testbed/radio/airtime_ledger.hpp"

#include <fmt/format.h>

namespace ridgecast {

BOOST_DESCRIBE_ENUM(TrafficClass, data, request, control)
BOOST_DESCRIBE_ENUM(MessageType, block_symbol, manifest, gateway_data, block_request, block_status,
                    peer_query, peer_offer, name_query, gateway_request, name_reply, addressee,
                    beacon, solicitation, handshake, routing, directory_summary, directory_records,
                    directory_push, directory_request, copy_discovery, copy_control, copy_chunk)

namespace testbed {
namespace {

std::string format_message_type(MessageType type) {
  if (type == MessageType{}) return "none";
  const std::string number = std::to_string(static_cast<unsigned>(type));
  return boost::describe::enum_to_string(type, number.c_str());
}

}  // namespace

AirtimeUsage& AirtimeUsage::operator+=(const AirtimeUsage& other) {
  airtime += other.airtime;
  retry_airtime += other.retry_airtime;
  byte_count += other.byte_count;
  frame_count += other.frame_count;
  retry_count += other.retry_count;
  transmission_count += other.transmission_count;
  failed_handshake_count += other.failed_handshake_count;
  std::ranges::transform(outcome_counts, other.outcome_counts, outcome_counts.begin(), std::plus());
  std::ranges::transform(outcome_times, other.outcome_times, outcome_times.begin(), std::plus());
  return *this;
}

void AirtimeAccountant::add_usage(bool is_broadcast, FrameKind kind, const AirtimeUsage& usage) {
  uses_.resize(AirtimeAccount::kUseCount);
  const std::array<std::size_t, 3> indices{kind.layer, AirtimeAccount::kRequestUse,
                                           AirtimeAccount::kControlUse};
  Use& use = uses_[indices[static_cast<std::size_t>(kind.traffic_class)]];
  if (is_broadcast) {
    use.broadcast_airtime += usage.airtime;
  } else {
    use.unicast += usage;
  }
}

std::optional<AirtimeAccount> AirtimeAccountant::build_account(unsigned channel) const {
  if (uses_.empty()) return std::nullopt;
  AirtimeAccount account{channel};
  for (const auto& [unicast, broadcast_airtime] : uses_) {
    const auto [delivered, collided, faded, lost, unreachable] = unicast.outcome_times;
    const RadioTime failed_handshakes = unicast.failed_handshake_count * kFailedHandshakeTime;
    const RadioTime frames = delivered + collided + faded + lost + unreachable;
    account.uses.push_back({.total = round_time(unicast.airtime + broadcast_airtime),
                            .delivered = round_time(delivered),
                            .broadcast = round_time(broadcast_airtime),
                            .overhead = round_time(unicast.airtime - frames - failed_handshakes),
                            .lost = round_time(faded + lost),
                            .collided = round_time(collided),
                            .unreachable = round_time(unreachable),
                            .failed_handshakes = round_time(failed_handshakes),
                            .retries = round_time(unicast.retry_airtime)});
  }
  return account;
}

void AirtimeLedger::add_ledger(const AirtimeLedger& other) {
  for (const auto& [category, usage] : other.usages_) add_usage(category, usage);
}

std::string AirtimeLedger::format_csv() const {
  std::string text =
      "radio,mode,class,message,enhancement,airtime_s,transmissions,frames,retries,bytes,"
      "delivered,collision,fade,independent_loss,unreachable,layer,failed_handshakes\n";
  for (const auto& [category, usage] : usages_) {
    text += fmt::format("{},{},{},{},{},{:.3f},{},{},{},{},{},{},{}\n",
                        category.is_access ? "access" : "backbone",
                        category.is_broadcast ? "broadcast" : "unicast",
                        boost::describe::enum_to_string(category.kind.traffic_class, ""),
                        format_message_type(category.kind.first_message), category.kind.layer > 0,
                        usage.airtime / 1.0s, usage.transmission_count, usage.frame_count,
                        usage.retry_count, usage.byte_count, fmt::join(usage.outcome_counts, ","),
                        category.kind.layer, usage.failed_handshake_count);
  }
  return text;
}

}  // namespace testbed
}  // namespace ridgecast
