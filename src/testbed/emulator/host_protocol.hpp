#pragma once

#include "testbed/emulator/site_hosts.hpp"

/// The TLV records between the hosts of one run. The first host runs the radios, and the others
/// the processes. A frame's payload stays on its sender's host until the model has delivered it.
namespace ridgecast::testbed {

enum class HostRecordType : std::uint8_t {
  // From the first host.
  action,  ///< A ProcessAction of the fault timeline.
  access_rates,
  run_start,  ///< The first host's clock at time 0.
  clock_reply,
  notification,
  run_end,
  // To the first host.
  submission,
  event,
  lag,
  crowd_report,
  ready,
  clock_request,
  result,
  // To any other.
  process_bytes,  ///< For the socket of one process.
};

/// Appends a record whose body `write_body` appends.
void write_host_record(HostRecordType type, Bytes& output, const auto& write_body) {
  write_record_body(static_cast<std::uint8_t>(type), output, write_body);
}

/// Returns true if `frame` has a reference to a FrameStore in place of its payload.
inline bool has_stored_payload(const ModelFrame& frame) {
  return !frame.is_altered && !frame.is_management &&
         frame.wire_size != frame.contents->get_wire_size();
}

void write_submission(const Submission& submission, Bytes& output);
Submission read_submission(ByteSpan body);

/// Unlike write_notification(), it keeps what the model knows about each frame.
void write_host_notification(const Notification& notification, Bytes& output);
/// `find_frame` resolves the reference of a stored frame. It may return null, which omits it.
Notification read_host_notification(ByteSpan body,
                                    const std::function<const Frame*(ByteSpan)>& find_frame);

void write_process_bytes(ProcessIndex index, ByteSpan bytes, Bytes& output);
std::pair<ProcessIndex, Bytes> read_process_bytes(ByteSpan body);

}  // namespace ridgecast::testbed
