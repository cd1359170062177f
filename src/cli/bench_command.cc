// tusker bench.
#include <absl/time/clock.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "bench/compare/postgresql_peer.h"
#include "bench/onsale/application.h"
#include "bench/scenarios/scenarios.h"
#include "cli/context.h"
#include "cli/time_flags.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::cli {
namespace {

void AddScenario(CLI::App& group, Context& context, const bench::Scenario& scenario) {
  const auto options = std::make_shared<bench::BenchOptions>();
  CLI::App* const command = group.add_subcommand(scenario.name, scenario.description);
  command
      ->add_option_function<std::string>(
          "--scale", [=](const std::string& scale) { options->is_full_scale = scale == "full"; },
          "small (the default) or full")
      ->transform(CLI::IsMember({"small", "full"}, CLI::ignore_case));
  CLI::Option* const url =
      command->add_option("--url", options->url, "Run on this database, of Tusker or PostgreSQL");
  command
      ->add_option("--database", options->database_name,
                   "Keep this database, and reuse its data in later runs")
      ->excludes(url);
  command->add_option("--report", options->report_path,
                      "FILE.html; FILE.svg and FILE.json are written beside it");
  command->add_option("--units", options->fixed_units, "Fix the size")
      ->check(CLI::Range(1, 1024))
      ->excludes(url);
  command->add_option("--rate", options->rate, "Transactions a second at the peak")
      ->check(CLI::Range(1.0, 1e7));
  command->add_option("--sessions", options->session_count, "Sessions at the peak")
      ->check(CLI::Range(2, 200000));
  command->add_option("--processes", options->process_count, "Client processes")
      ->check(CLI::Range(1, bench::kMaxProcessCount));
  command->add_option("--time-scale", options->time_scale, "Multiplies the length of the phases")
      ->check(CLI::Range(0.01, 100.0));
  command
      ->add_option("--peak-seconds", options->peak_seconds,
                   "The length of the peak of onsale, or of each wave")
      ->check(CLI::Range(3, 86400));
  command
      ->add_option_function<int64_t>(
          "--data-mib", [=](int64_t data_mib) { options->data_bytes = data_mib * kMiB; },
          "The size of the data at full scale (4096, at least 768), or of --style random-keys (2048)")
      ->check(CLI::Range(64, 1 << 20));
  command->add_option("--ramp-seconds", options->ramp_seconds, "The length of the ramp of onsale")
      ->check(CLI::Range(1, 86400));
  command->add_option("--style", options->style, "How the application of onsale writes its transactions")
      ->transform(CLI::IsMember(std::vector<std::string>(std::begin(bench::kApplicationStyles),
                                                         std::end(bench::kApplicationStyles)),
                                CLI::ignore_case));
  command
      ->add_flag_callback(
          "--pipeline", [=] { options->style = "pipelined"; }, "The same as --style pipelined")
      ->excludes("--style");
  command->add_flag("--counter", options->declares_counter,
                    "Declare the sold seats of a section as a counter column");
  if (std::string_view(scenario.name) == "onsale") {
    command
        ->add_option("--machines", options->machine_count,
                     "Client machines, with this one. Each other one runs \"tusker bench join\"")
        ->check(CLI::Range(1, 1000));
    command->add_option_function<std::string>(
        "--start-at",
        [=](const std::string& text) { options->start_time = ParseTimeFlag(text, absl::Now()); },
        "When to start, so that the on-sales of several databases coincide");
    command
        ->add_flag("--scheduled", options->is_scheduled,
                   "Announce the sale with a schedule that prewarms its hot set")
        ->excludes(url);
    command
        ->add_option_function<int64_t>(
            "--hot-mib", [=](int64_t hot_mib) { options->hot_bytes = hot_mib * kMiB; },
            "The size of the hot set, up to half of the data. Every transaction then reads its buyer's "
            "account")
        ->check(CLI::Range(1, 1 << 20));
    command
        ->add_option("--pauses", options->pauses_seconds,
                     "The seconds between the waves of --variant waves (20,60,120,240)")
        ->delimiter(',')
        ->expected(1, 100)
        ->check(CLI::Range(1, 3600));
    command
        ->add_flag("--no-schedule", options->skips_schedule,
                   "Start the first wave of --variant waves unannounced and cold")
        ->excludes("--scheduled");
    command->add_flag("--no-clone", options->skips_clone, "Leave the clone out of --variant bulk");
    command
        ->add_option("--p99-ms", options->max_p99_ms,
                     "The p99 that a rate of --variant rates must meet (10, or 100 with random keys)")
        ->check(CLI::PositiveNumber);
    command
        ->add_option("--max-steps", options->max_step_count, "The most rates that --variant rates tries (12)")
        ->check(CLI::Range(1, 50));
  }
  command->add_option("--hold-seconds", options->hold_seconds, "As for `tusker db resize`");
  command->add_option("--cpu-percent", options->cpu_percent, "As for `tusker db resize`");
  if (!scenario.variants.empty()) {
    options->variant = scenario.variants[0];
    command->add_option("--variant", options->variant)
        ->transform(CLI::IsMember(scenario.variants, CLI::ignore_case));
  }
  command->callback([&context, options, run = scenario.run] {
    options->prints_json = context.PrintsJson();
    if (options->url.empty()) {
      options->api = &context.GetApi();
      if (context.IsLocal()) options->local_cluster = context.OpenLocalCluster();
    }
    const bench::Report report = run(*options);
    report.Publish(*options);
    if (!report.HasPassed()) throw std::runtime_error("a check failed");
  });
}

void AddPeerCommand(CLI::App& group) {
  struct Flags {
    int port = 0;
    std::string compute_cpus;
    std::string storage_cpus;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* const command = group.add_subcommand(
      "peer", "Start PostgreSQL with four of six copies and print its URL. SIGINT or SIGTERM deletes it");
  command->add_option("--port", flags->port, "On loopback")->required()->check(CLI::Range(1, 65535));
  command->add_option("--compute-cpus", flags->compute_cpus, "The CPUs of the server");
  command->add_option("--storage-cpus", flags->storage_cpus, "The CPUs of the five other copies");
  command->callback([flags] {
    static std::atomic<bool> is_stopping{false};
    for (const int signal_number : {SIGINT, SIGTERM})
      std::signal(signal_number, [](int) { is_stopping = true; });
    bench::PostgreSqlPeer peer(flags->port, flags->compute_cpus, flags->storage_cpus);
    peer.SetReplicated(true);
    fmt::print("{}\n", peer.GetUrl());
    std::fflush(stdout);
    while (!is_stopping) io::SleepFor(100 * kMillisecond);
  });
}

}  // namespace

void AddBenchCommand(CLI::App& app, Context& context) {
  CLI::App* const group =
      app.add_subcommand("bench", "Run a benchmark scenario, and check its answers")->require_subcommand(1);
  for (const bench::Scenario& scenario : bench::ListScenarios()) AddScenario(*group, context, scenario);
  AddPeerCommand(*group);
}

}  // namespace tusker::cli
