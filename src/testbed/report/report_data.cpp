#include "testbed/report/report_data.hpp"

#include <set>

#include "testbed/check/airtime.hpp"

namespace ridgecast::testbed {
namespace {

constexpr double kMaxStepCount = 180;

char get_session_state(const Session& session, Interval step) {
  if (step.start < session.period.start + session.get_startup()) return 's';
  const auto overlaps_step = [&](Interval stall) { return step.overlaps(stall); };
  if (std::ranges::any_of(session.list_stalls(), overlaps_step)) return '0';
  return static_cast<char>('0' + session.get_layer_count(step.start));
}

std::vector<NodeIndex> find_largest_component(const SitePlan& plan) {
  const SiteState site(plan);
  std::vector<NodeIndex> largest;
  for (NodeIndex pole = 0; pole < plan.pole_count && largest.size() <= plan.pole_count / 2;
       ++pole) {
    std::vector<NodeIndex> component = site.list_reachable_relays(pole, {-1s, -1s}, 1);
    if (component.size() > largest.size()) largest = std::move(component);
  }
  return largest;
}

class ReportBuilder {
 public:
  explicit ReportBuilder(const RunIndex& run) : run_(run), plan_(run.plan) {
    const double duration_s = to_seconds(run.settings.duration);
    data_.step_s = std::ceil(duration_s / kMaxStepCount);
    data_.step_count = static_cast<std::size_t>(std::ceil(duration_s / data_.step_s));
    data_.access_range_m = run.settings.access.range_m;
    data_.layer_count = run.settings.layer_kbps.size();
    data_.faults = run.site.get_faults();
    data_.backbone_airtime.assign(4, std::vector<double>(data_.step_count));
    data_.access_airtime = data_.backbone_airtime;
    for (const PlannedGroup& group : plan_.groups) data_.groups.push_back(group.name);
  }

  ReportData build_data(const std::vector<Session>& sessions) {
    add_stations();
    add_airtime();
    std::vector<std::string> states(plan_.nodes.size());
    for (const Session& session : sessions) add_session(session, states[session.node]);
    for (NodeIndex node = 0; node < plan_.nodes.size(); ++node) {
      if (plan_.nodes[node].role == DeviceRole::phone) add_phone(node, std::move(states[node]));
    }
    for (const auto& [key, hole] : holes_) data_.coverage_holes.push_back(hole);
    return std::move(data_);
  }

 private:
  struct HoleTotal : CoverageHole {
    std::set<NodeIndex> phones;
  };

  Interval get_step(std::size_t index) const {
    return {from_seconds(index * data_.step_s), from_seconds((index + 1) * data_.step_s)};
  }

  void add_stations() {
    const std::vector<NodeIndex> connected = find_largest_component(plan_);
    const PoleIndex poles(plan_, run_.settings.backbone.range_m);
    for (NodeIndex index = 0; index < plan_.nodes.size(); ++index) {
      const PlannedNode& node = plan_.nodes[index];
      if (node.role == DeviceRole::phone || node.is_offsite) continue;
      StationView station{node.is_relay() ? node.label : node.group, node.get_position(),
                          node.is_relay()};
      station.is_disconnected = std::ranges::none_of(
          poles.find_poles(station.position),
          [&](NodeIndex pole) { return std::ranges::binary_search(connected, pole); });
      for (std::size_t step = 0; step < data_.step_count; ++step) {
        const Duration time = get_step(step).start;
        station.states += run_.site.is_running(index, {time, time}) ? 'r' : 'x';
      }
      station.viewer_counts.resize(data_.step_count);
      station.access = station.backbone = {station.viewer_counts};
      data_.stations.push_back(std::move(station));
    }
  }

  void add_airtime() {
    std::map<std::pair<NodeIndex, bool>, AirtimeTotal> totals;
    visit_airtime_samples(run_, [&](const Event& event, const AirtimeSample& sample) {
      const bool is_backbone = run_.settings.is_backbone_channel(sample.channel);
      const std::size_t step = (event.time - kAirtimeSamplePeriod) / from_seconds(data_.step_s);
      const std::array parts{sample.data - sample.enhancement, sample.enhancement, sample.request,
                             sample.control};
      auto& series = is_backbone ? data_.backbone_airtime : data_.access_airtime;
      for (std::size_t part = 0; part < parts.size(); ++part)
        series[part].at(step) += to_seconds(parts[part]);
      if (event.node >= plan_.pole_count) return;
      RadioView& radio =
          is_backbone ? data_.stations[event.node].backbone : data_.stations[event.node].access;
      AirtimeTotal& total = totals[{event.node, is_backbone}];
      total.add_sample(sample);
      radio.collision_ratio = total.get_collision_ratio();
      int& busy_percent = radio.busy_percents[step];
      busy_percent = std::max<int>(busy_percent, 100 * sample.busy / kAirtimeSamplePeriod);
    });
  }

  void add_session(const Session& session, std::string& states) {
    states.resize(data_.step_count, '-');
    for (std::size_t index = 0; index < data_.step_count; ++index) {
      const Interval step = get_step(index);
      if (session.period.contains(step.start) &&
          run_.site.is_running(session.node, {session.period.start, step.end})) {
        states[index] = get_session_state(session, step);
      }
    }
    if (!session.is_counted) return;
    data_.startups_s.push_back(to_seconds(session.get_startup()));
    data_.stall_ratios.push_back(session.compute_stall_ratio());
  }

  void add_phone(NodeIndex index, std::string states) {
    const PlannedNode& node = plan_.nodes[index];
    PhoneView& phone = data_.phones.emplace_back();
    phone.group = &plan_.get_group(node) - plan_.groups.data();
    phone.states = std::move(states);
    if (node.is_offsite) return;
    for (const auto& [time, position] : node.trajectory) {
      for (const double value : {to_seconds(time), position.x, position.y})
        phone.path.push_back(std::lround(10 * value));
    }
    for (std::size_t step = 0; step < data_.step_count; ++step) {
      const Duration time = get_step(step).start;
      const std::optional<NodeIndex> pole = run_.site.find_serving_pole(index, time);
      if (!pole) add_uncovered_position(index, node.get_position(time));
      if (!pole || phone.states.empty() || phone.states[step] == '-') continue;
      ++data_.stations[*pole].viewer_counts[step];
      if (phone.states[step] == '0') data_.stations[*pole].frozen_s += data_.step_s;
    }
  }

  void add_uncovered_position(NodeIndex phone, Position position) {
    const auto get_distance = [&](const StationView& pole) {
      return compute_distance(pole.position, position);
    };
    const StationView& nearest = *std::ranges::min_element(
        std::span(data_.stations).first(plan_.pole_count), {}, get_distance);
    const bool is_in_range = get_distance(nearest) <= data_.access_range_m;
    HoleTotal& hole =
        holes_.try_emplace({nearest.label, is_in_range}, HoleTotal{{nearest.label, is_in_range}})
            .first->second;
    hole.phones.insert(phone);
    hole.phone_count = hole.phones.size();
    hole.phone_s += data_.step_s;
    const double weight = data_.step_s / hole.phone_s;
    hole.center = {std::lerp(hole.center.x, position.x, weight),
                   std::lerp(hole.center.y, position.y, weight)};
  }

  const RunIndex& run_;
  const SitePlan& plan_;
  ReportData data_;
  std::map<std::pair<std::string, bool>, HoleTotal> holes_;
};

}  // namespace

ReportData collect_report_data(const RunIndex& run, const std::vector<Session>& sessions) {
  return ReportBuilder(run).build_data(sessions);
}

}  // namespace ridgecast::testbed
