#include "tests/simulation/cluster.h"

namespace tusker::simulation {

ClusterOptions MakeSmallClusterOptions() {
  return {.node = {.journal = {.segment_bytes = 32 * kKiB,
                               .target_bytes = 128 * kKiB,
                               .max_batch_bytes = 16 * kKiB,
                               .prewrite_after_batch_count = 4,
                               .disk_full_retry_ns = 10 * kMillisecond,
                               .trim_delay_ns = 20 * kMillisecond},
                   .retention = {.max_bytes = 16 * kKiB, .file_bytes = 8 * kKiB, .waits_for_holds = false},
                   .runs = MakeSmallRunOptions(),
                   .redo_memory_bytes = 512 * kKiB,
                   .early_frame_bytes = 256 * kKiB,
                   .page_cache_bytes = 64 * kKiB,
                   .max_delta_bytes = 2 * kKiB,
                   .checkpoint_bytes = 128 * kKiB,
                   .copy_forward_bytes = 4 * kKiB,
                   .pages_per_transfer = 4,
                   .max_history_length = 3,
                   .fetch_log_bytes = 8 * kKiB,
                   .scrub_interval_ns = 0,
                   .peer_timeout_ns = 100 * kMillisecond,
                   .retry_delay_ns = 2 * kMillisecond,
                   .idle_timeout_ns = 200 * kMillisecond},
          .writer = {
              .commit_timeout_ns = 500 * kMillisecond,
              .log_buffer_limit_bytes = 64 * kKiB,
              .send_window_bytes = 32 * kKiB,
              .lease_ns = 50 * kMillisecond,
              .log_chunk_bytes = 4 * kKiB,
              .max_unsent_bytes = 8 * kKiB,
              .min_compressed_frame_bytes = INT64_MAX,  // Directed schedules fill disks with uniform bytes.
              .min_hedge_delay_ns = 2 * kMillisecond,
              .monitor_interval_ns = 10 * kMillisecond,
              .node_timeout_ns = 100 * kMillisecond,
              .stall_threshold_ns = 25 * kMillisecond,
              .idle_reconnect_ns = 500 * kMillisecond}};
}

ClusterOptions DrawClusterOptions(Generator& generator) {
  const auto draw_kib = [&](std::initializer_list<int64_t> sizes) {
    return generator.DrawFrom(sizes) * kKiB;
  };
  ClusterOptions options = MakeSmallClusterOptions();

  storage::StorageNodeOptions& node = options.node;
  node.journal.segment_bytes = draw_kib({16, 32, 64});
  node.journal.target_bytes = node.journal.segment_bytes * generator.DrawFrom({4, 8});
  node.journal.max_batch_bytes = draw_kib({4, 16, 64});
  node.journal.max_batch_share_bytes = draw_kib({2, 128});
  node.journal.prewrite_after_batch_count = generator.DrawFrom({1, 4, 64});
  node.redo_memory_bytes = draw_kib({96, 256, 1024});
  node.checkpoint_bytes = node.redo_memory_bytes / 3;
  node.early_frame_bytes = draw_kib({32, 256});
  node.retention.max_bytes = draw_kib({0, 16, 96, 1024});
  node.retention.max_age_ns = generator.DrawFrom({50, 5000}) * kMillisecond;
  node.retention.file_bytes = draw_kib({8, 32});
  node.page_cache_bytes = draw_kib({32, 128});
  node.max_delta_bytes = generator.DrawFrom({0, 1000, 5000, 8000});
  node.copy_forward_bytes = draw_kib({1, 4, 32});
  node.pages_per_transfer = generator.DrawFrom({2, 8});
  node.max_history_length = generator.DrawFrom({1, 3, 32});
  node.fetch_log_bytes = draw_kib({1, 32});
  node.scrub_interval_ns = generator.DrawFrom({0, 0, 300}) * kMillisecond;
  node.idle_timeout_ns = generator.DrawFrom({20, 200, 1000}) * kMillisecond;

  volume::QuorumVolumeOptions& writer = options.writer;
  writer.commit_timeout_ns = generator.DrawFrom({150, 500}) * kMillisecond;
  writer.log_buffer_limit_bytes = draw_kib({8, 64});
  writer.lease_ns = generator.DrawFrom({20, 50, 150}) * kMillisecond;
  writer.max_batches_in_flight = generator.DrawFrom({1, 3});
  writer.log_chunk_bytes = draw_kib({1, 4, 16});
  writer.max_reads_per_node = generator.DrawFrom({1, 256});
  writer.dedicated_reads_per_second = generator.DrawFrom({1, 2000, 1000000});

  options.network.max_latency_ns = generator.DrawFrom({100, 400, 1500}) * kMicrosecond;
  options.network.window_bytes = draw_kib({16, 256});
  options.max_disk_latency_ns = generator.DrawFrom({100, 500, 2000}) * kMicrosecond;
  node.catch_up_log_bytes_per_second = 512 * kKiB;
  node.shared_log_bytes_per_second = kMiB;
  options.max_clock_drift_ppm = 45'000;  // Any two rates differ by less than the 10% that leases assume.
  options.slow_clock_read_interval = generator.DrawFrom({0, 8, 64});
  node.runs = DrawRunOptions(generator);
  node.retention.waits_for_holds = generator.DrawOneIn(2);  // Unless a controller calls, the hold times out.
  writer.min_compressed_frame_bytes = generator.DrawFrom({64, 64, 1024, 1 << 30});
  writer.max_redo_version = generator.DrawOneIn(8) ? page::kOldestRedoVersion : page::kRedoVersion;
  return options;
}

storage::RunOptions MakeSmallRunOptions() {
  return {.pages_per_partition = 16, .write_bytes = 8 * kKiB, .image_buffer_bytes = 32 * kKiB};
}

storage::RunOptions DrawRunOptions(Generator& generator) {
  return {.pages_per_partition = generator.DrawFrom<uint32_t>({4, 16, 256}),
          .partitions_per_doubling = generator.DrawFrom<uint32_t>({2, 128}),
          .runs_per_tier = generator.DrawFrom<size_t>({2, 4}),
          .runs_in_first_tier = generator.DrawFrom<size_t>({2, 6}),
          .min_run_count_for_tiers = generator.DrawFrom<size_t>({0, 14}),
          .max_run_count = generator.DrawFrom<size_t>({8, 64}),
          .folded_bytes_per_delta_read = generator.DrawFrom<uint64_t>({0, 4 * kKiB, 64 * kKiB}),
          .max_entries_per_page = generator.DrawFrom<size_t>({2, 16}),
          .min_run_count_for_filters = generator.DrawFrom<size_t>({1, 8}),
          .max_inline_delta_bytes = generator.DrawFrom({0, 4000}),
          .write_bytes = generator.DrawFrom({4, 32}) * kKiB,
          .merge_bytes_per_second = generator.DrawFrom({1, 48}) * kMiB,
          .reclaim_step_bytes = generator.DrawFrom({16, 2048}) * kKiB,
          .max_extra_base_count = generator.DrawFrom<size_t>({0, 512}),
          .image_buffer_bytes = generator.DrawFrom({4, 256}) * kKiB,
          .max_concurrent_merges = generator.DrawFrom({1, 4}),
          .max_open_file_count = generator.DrawFrom<size_t>({2, 64})};
}

}  // namespace tusker::simulation
