#pragma once

#include "testbed/radio/port.hpp"
#include "testbed/workload/workload_spec.hpp"

/// The protocol between the emulator and one daemon, on a Unix stream socket that is the daemon's
/// standard input. The daemon sends `ready`; the emulator answers with 8 bytes, the monotonic
/// clock's reading at time 0 of the run; then both send TLV records.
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
  std::string fault_socket;  ///< Relative to the node's directory.
  std::string multicast_releases_path;
};

std::string encode_settings(const EmulationSettings& settings);
EmulationSettings decode_settings(std::string_view text);

inline constexpr std::size_t kMaxRecordSize = std::size_t{1} << 30;

enum class RecordType : std::uint8_t {
  // To the daemon.
  notification,
  statistics,
  command,    ///< encode_workload_command()
  tcp_frame,  ///< Inside a notification.
  // To the emulator.
  ready,
  frame,
  event,  ///< encode_event()
  lag,    ///< LagHistogram::encode_counts()
};

struct Record {
  RecordType type{};
  ByteSpan body;
};
void write_record(const Record& record, Bytes& output);
Record read_record(ByteSpan element);

struct NotificationRecord {
  Notification notification;  ///< Without `frames`.
  /// `frame` and `tcp_frame` elements, each with the wire form of one frame as its value.
  ByteSpan frames;
};
void write_notification(const Notification& notification, Bytes& output);
NotificationRecord read_notification(ByteSpan body);

void write_statistics(const Port& port, Bytes& output);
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

}  // namespace ridgecast::testbed
