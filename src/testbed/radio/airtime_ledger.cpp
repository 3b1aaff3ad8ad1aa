#include "testbed/radio/airtime_ledger.hpp"

#include <fmt/format.h>

namespace ridgecast {

BOOST_DESCRIBE_ENUM(TrafficClass, data, request, control)
BOOST_DESCRIBE_ENUM(MessageType, block_symbol, manifest, gateway_data, block_request, block_status,
                    peer_query, peer_offer, name_query, gateway_request, name_reply, addressee,
                    beacon, solicitation, handshake, routing, directory_summary, directory_records,
                    directory_push, directory_request)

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
  byte_count += other.byte_count;
  frame_count += other.frame_count;
  retry_count += other.retry_count;
  transmission_count += other.transmission_count;
  std::ranges::transform(outcome_counts, other.outcome_counts, outcome_counts.begin(), std::plus());
  return *this;
}

void AirtimeLedger::add_ledger(const AirtimeLedger& other) {
  for (const auto& [category, usage] : other.usages_) add_usage(category, usage);
}

std::string AirtimeLedger::format_csv() const {
  std::string text =
      "radio,mode,class,message,enhancement,airtime_s,transmissions,frames,retries,bytes,"
      "delivered,collision,fade,independent_loss,unreachable\n";
  for (const auto& [category, usage] : usages_) {
    text += fmt::format(
        "{},{},{},{},{},{:.3f},{},{},{},{},{}\n", category.is_access ? "access" : "backbone",
        category.is_broadcast ? "broadcast" : "unicast",
        boost::describe::enum_to_string(category.kind.traffic_class, ""),
        format_message_type(category.kind.first_message), category.kind.is_enhancement,
        usage.airtime / 1.0s, usage.transmission_count, usage.frame_count, usage.retry_count,
        usage.byte_count, fmt::join(usage.outcome_counts, ","));
  }
  return text;
}

}  // namespace testbed
}  // namespace ridgecast
