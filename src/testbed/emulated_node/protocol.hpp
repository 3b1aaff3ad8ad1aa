#pragma once

#include "testbed/radio/port.hpp"
#include "testbed/workload/workload_spec.hpp"

/// The protocol between the emulator and one daemon or crowd process, on a Unix stream socket that
/// is the process's standard input. The process sends `ready`; the emulator answers with 8 bytes,
/// the monotonic clock's reading at time 0 of the run; then both send TLV records.
namespace ridgecast::testbed {

/// What a daemon needs to take part in a run, beyond its configuration file.
struct EmulationSettings {
  std::string strategy;
  std::vector<DeviceSettings> devices;
  WorkloadSpec workload;
  // A scenario's limits are more precise than those that the configuration file can state.
  std::size_t cache_bytes = 0;
  std::uint64_t custody_bytes = 0;
  std::size_t pending_limit = 0;
  bool has_adaptive_delay = true;
  std::string fault_socket;  ///< Relative to the node's directory.
  std::string multicast_releases_path;
  /// The gateway serves crowd processes, whose addresses are those of site_addresses.hpp.
  bool has_real_gateway = false;
};

std::string encode_settings(const EmulationSettings& settings);
EmulationSettings decode_settings(std::string_view text);

/// The pages that one crowd process runs.
struct CrowdSettings {
  std::vector<WorkloadSpec> workloads;
  std::string site_certificate_path;
  std::size_t cache_bytes = 0;  ///< For each page's copies.
};

std::string encode_crowd_settings(const CrowdSettings& settings);
CrowdSettings decode_crowd_settings(std::string_view text);

inline constexpr std::size_t kMaxRecordSize = std::size_t{1} << 30;

enum class RecordType : std::uint8_t {
  // To the daemon.
  notification,
  statistics,
  command,    ///< encode_workload_command()
  tcp_frame,  ///< Inside a notification.
  clock_drift,
  // To a crowd process.
  phone_state,
  // To the emulator.
  ready,
  frame,
  event,  ///< encode_event()
  lag,    ///< LagHistogram::encode_counts()
  crowd_report,
};

struct Record {
  RecordType type{};
  ByteSpan body;
};
void write_record(const Record& record, Bytes& output);
Record read_record(ByteSpan element);

/// Appends a record whose body `write_body` appends. Its length always takes the 5-byte form, so
/// that it can be filled in afterwards.
void write_record_body(std::uint8_t type, Bytes& output, const auto& write_body) {
  ByteWriter writer(output);
  writer.write_integer(type);
  writer.write_var_number(UINT32_MAX);
  const std::size_t body_offset = output.size();
  write_body(writer);
  boost::endian::store_big_u32(&output[body_offset - sizeof(std::uint32_t)],
                               output.size() - body_offset);
}

struct NotificationRecord {
  Notification notification;  ///< Without `frames`.
  /// `frame` and `tcp_frame` elements, each with the wire form of one frame as its value.
  ByteSpan frames;
};
/// Writes the part of a body that read_notification() decodes.
void write_notification_header(const Notification& notification, ByteWriter<>& writer);
void write_notification(const Notification& notification, Bytes& output);
NotificationRecord read_notification(ByteSpan body);

void write_statistics(FaceId face, const LinkStatistics& statistics, Bytes& output);
std::pair<FaceId, LinkStatistics> read_statistics(ByteSpan body);

struct FrameRecord {
  Duration time{};
  FaceId face = 0;
  NodeIndex destination = kAllNodes;
  AccessCategory category{};
  Frame frame;
};
void write_frame(const FrameRecord& record, Bytes& output);
FrameRecord read_frame(ByteSpan body);

/// How far the clock of the radios' host has gained on the daemon's since time 0.
void write_clock_drift(Duration drift, Bytes& output);
Duration read_clock_drift(ByteSpan body);

struct PhoneState {
  NodeIndex phone = 0;
  NodeIndex pole = kNoPole;  ///< The one with which it can exchange frames.
  bool has_power = true;
};
void write_phone_state(const PhoneState& state, Bytes& output);
PhoneState read_phone_state(ByteSpan body);

struct CrowdReport {
  Duration lateness{};  ///< The longest, of a timer or of reading a segment.
  /// By pole, since the previous report.
  std::map<NodeIndex, std::uint64_t> received_bytes;
};
void write_crowd_report(const CrowdReport& report, Bytes& output);
CrowdReport read_crowd_report(ByteSpan body);

}  // namespace ridgecast::testbed
