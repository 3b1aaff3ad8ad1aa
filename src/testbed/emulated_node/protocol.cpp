#include "testbed/emulated_node/protocol.hpp"

#include "testbed/history/json.hpp"

namespace ridgecast {

BOOST_DESCRIBE_STRUCT(LinkProperties, (),
                      (is_backbone, is_access, is_point_to_point, has_access_categories,
                       rts_threshold, channel_id, unicast_mbps, broadcast_mbps, aggregation_frames,
                       queue_frames, mtu))

namespace testbed {

BOOST_DESCRIBE_STRUCT(DeviceSettings, (),
                      (properties, has_transmit_status, dtim_period, is_wireless, is_access_point,
                       associated_pole))
BOOST_DESCRIBE_STRUCT(EmulationSettings, (),
                      (strategy, devices, workload, cache_bytes, custody_bytes, pending_limit,
                       has_adaptive_delay, fault_socket, multicast_releases_path, has_real_gateway))
BOOST_DESCRIBE_STRUCT(CrowdSettings, (), (workloads, site_certificate_path, cache_bytes))

namespace {

void write_element(RecordType type, Bytes& output, const auto& write_value) {
  write_record_body(static_cast<std::uint8_t>(type), output, write_value);
}

Duration read_duration(ByteReader& reader) {
  return Duration(reader.read_integer<Duration::rep>());
}

DrainedFrames read_drained_frames(ByteReader& reader) {
  DrainedFrames drained;
  drained.count = reader.read_var_number();
  for (std::uint32_t& size : drained.buffer_bytes) size = reader.read_var_number();
  for (std::uint16_t& count : drained.tcp_counts) count = reader.read_var_number();
  return drained;
}

}  // namespace

std::string encode_settings(const EmulationSettings& settings) { return encode_json(settings); }

EmulationSettings decode_settings(std::string_view text) {
  auto settings = decode_json<EmulationSettings>(text);
  for (DeviceSettings& device : settings.devices) {
    device.properties.local_address = to_link_address(settings.workload.node);
  }
  return settings;
}

std::string encode_crowd_settings(const CrowdSettings& settings) { return encode_json(settings); }

CrowdSettings decode_crowd_settings(std::string_view text) {
  return decode_json<CrowdSettings>(text);
}

void write_record(const Record& record, Bytes& output) {
  ByteWriter(output).write_element(static_cast<std::uint64_t>(record.type), record.body);
}

Record read_record(ByteSpan element) {
  const auto [type, body] = ByteReader(element).read_element();
  return {static_cast<RecordType>(type), body};
}

void write_notification_header(const Notification& notification, ByteWriter<>& writer) {
  writer.write_integer(notification.time.count());
  writer.write_integer(notification.face);
  writer.write_integer(notification.type);
  writer.write_integer(notification.sender);
  writer.write_var_number(notification.addressee);
  writer.write_var_number(notification.drained.count);
  for (const std::uint32_t size : notification.drained.buffer_bytes) writer.write_var_number(size);
  for (const std::uint16_t count : notification.drained.tcp_counts) writer.write_var_number(count);
}

void write_notification(const Notification& notification, Bytes& output) {
  write_element(RecordType::notification, output, [&](ByteWriter<>& writer) {
    write_notification_header(notification, writer);
    if (!notification.frames) return;
    notification.visit_frames([&](const ModelFrame& frame) {
      if (frame.kind.is_tcp() && frame.is_altered) return;
      const RecordType type = frame.kind.is_tcp() ? RecordType::tcp_frame : RecordType::frame;
      write_element(type, output, [&](ByteWriter<>&) {
        frame.is_altered ? writer.write_bytes(frame.contents->fragment)
                         : encode_frame(*frame.contents, output);
      });
    });
  });
}

NotificationRecord read_notification(ByteSpan body) {
  ByteReader reader(body);
  return {{.time = read_duration(reader),
           .face = reader.read_integer<FaceId>(),
           .type = reader.read_integer<Notification::Type>(),
           .sender = reader.read_integer<NodeIndex>(),
           .addressee = static_cast<NodeIndex>(reader.read_var_number()),
           .drained = read_drained_frames(reader)},
          reader.get_remaining()};
}

void write_statistics(FaceId face, const LinkStatistics& statistics, Bytes& output) {
  write_element(RecordType::statistics, output, [&](ByteWriter<>& writer) {
    writer.write_integer(face);
    writer.write_integer(statistics.sampled_at.time_since_epoch().count());
    writer.write_integer(statistics.busy_time.count());
    for (const LinkStatistics::Station& station : statistics.stations) {
      writer.write_integer(station.address);
      writer.write_var_number(station.attempt_count);
      writer.write_var_number(station.failure_count);
      writer.write_integer(std::bit_cast<std::uint64_t>(station.link_mbps));
    }
  });
}

std::pair<FaceId, LinkStatistics> read_statistics(ByteSpan body) {
  ByteReader reader(body);
  const auto face = reader.read_integer<FaceId>();
  LinkStatistics statistics{TimePoint(read_duration(reader)), read_duration(reader)};
  while (reader.has_more()) {
    statistics.stations.push_back({reader.read_integer<LinkAddress>(), reader.read_var_number(),
                                   reader.read_var_number(),
                                   std::bit_cast<double>(reader.read_integer<std::uint64_t>())});
  }
  return {face, std::move(statistics)};
}

void write_frame(const FrameRecord& record, Bytes& output) {
  write_element(RecordType::frame, output, [&](ByteWriter<>& writer) {
    writer.write_integer(record.time.count());
    writer.write_integer(record.face);
    writer.write_integer(record.destination);
    writer.write_integer(record.category);
    encode_frame(record.frame, output);
  });
}

FrameRecord read_frame(ByteSpan body) {
  ByteReader reader(body);
  return {read_duration(reader), reader.read_integer<FaceId>(), reader.read_integer<NodeIndex>(),
          reader.read_integer<AccessCategory>(), decode_frame(reader.get_remaining()).value()};
}

void write_clock_drift(Duration drift, Bytes& output) {
  write_element(RecordType::clock_drift, output,
                [&](ByteWriter<>& writer) { writer.write_integer(drift.count()); });
}

Duration read_clock_drift(ByteSpan body) {
  ByteReader reader(body);
  return read_duration(reader);
}

void write_phone_state(const PhoneState& state, Bytes& output) {
  write_element(RecordType::phone_state, output, [&](ByteWriter<>& writer) {
    writer.write_integer(state.phone);
    writer.write_integer(state.pole);
    writer.write_var_number(state.has_power ? 1 : 0);
  });
}

PhoneState read_phone_state(ByteSpan body) {
  ByteReader reader(body);
  return {reader.read_integer<NodeIndex>(), reader.read_integer<NodeIndex>(),
          reader.read_var_number() != 0};
}

void write_crowd_report(const CrowdReport& report, Bytes& output) {
  write_element(RecordType::crowd_report, output, [&](ByteWriter<>& writer) {
    writer.write_integer(report.lateness.count());
    for (const auto& [pole, byte_count] : report.received_bytes) {
      writer.write_integer(pole);
      writer.write_var_number(byte_count);
    }
  });
}

CrowdReport read_crowd_report(ByteSpan body) {
  ByteReader reader(body);
  CrowdReport report{read_duration(reader)};
  while (reader.has_more()) {
    const auto pole = reader.read_integer<NodeIndex>();
    report.received_bytes[pole] = reader.read_var_number();
  }
  return report;
}

}  // namespace testbed
}  // namespace ridgecast
