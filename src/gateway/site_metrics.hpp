#pragma once

#include "gateway/metric_list.hpp"
#include "telemetry/collector.hpp"

namespace ridgecast::gateway {

/// Adds what `collector` knows of the whole site, and keeps it collecting until the next scrape.
void add_site_metrics(MetricList& metrics, telemetry::Collector& collector);

}  // namespace ridgecast::gateway
