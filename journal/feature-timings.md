# Timing many features beside PostgreSQL

## Problem

Only the benchmarks' statements had been timed, and nothing runs `ANALYZE`. `tests/features` times 25 small statements through
three protocols and 93 large ones, and compares the large ones' results. PostgreSQL gets `VACUUM ANALYZE`; Tusker gets nothing.

## What was slow

Milliseconds on a million orders, on an 8-vCPU machine. "Before" is one run, and "after" the median of two or three. Changes
that share a row were not measured apart.

| Case | PostgreSQL | Before | After | Cause and change |
| --- | --- | --- | --- | --- |
| Join of 20 rows with a `UNION ALL` | 4.5 | 106 | 14 | One branch had grown by the second run, where PostgreSQL took 200. The subquery was planned without the join condition. It now becomes lateral. |
| `pg_attribute` of one table, pipelined | 0.05 | 0.73 | 0.09 | The scan listed every relation. It now takes the OID from the filter. |
| `FOR UPDATE` of 250,000 rows | 382 | 957 | 429 | A full scan used the narrowest index, so it visited the rows in random order. |
| Join of two tables by key | 1,044 | 2,257 | 402 | The same, and the cost model knew neither cache misses in hash tables nor ordered seeks. |
| `ADD FOREIGN KEY` | 314 | 556 | 305 | It sorted every repetition of a key. |
| `LIKE '%...%'` on 10 KB values | 176 | 325 | 28 | It tried every position. It now searches for the literal. |
| `AT TIME ZONE` | 617 | 835 | 230 | It looked the name up for every row. |
| A million random lookups | 1,932 | 1,843 | 1,495 | Cache misses. A descent now interpolates from the parent's separators. |
| `count(*)` | 112 | 96 | 70 | Five calls for each cursor step became one. |
| The join by key, cold | | 7,466 | 532 | Seeks did not read ahead. |
| The 10 KB values, cold | | 7,422 | 1,954 | Nor did overflow values. Only their first page does now. |

The cold join was a regression of my own: the new cost model chose a nested loop, which waited for each leaf.

`ADD PRIMARY KEY` was known as 2.3 times slower. With one worker on each side it was not, before or after.

## Statistics

| Option | Verdict |
| --- | --- |
| `ANALYZE` in the background | It changes plans in the middle of a peak, reads up to 3,000 leaves, wakes idle databases, and is late for the first query after a load. Not built. |
| Sample rows while planning | Too many page reads for a cold database's first query. Not built. |
| **Measure the indexes while planning** | Six random keys and their ranges give the number of distinct values, and a literal's own range its frequency. Chosen. |

The harmful case was a tie: `status = 'shipped' AND customer_id = 7` took whichever index was created first. Conditions
without an index still get fixed guesses.

## Still slow

- A bulk `DELETE` erases each secondary entry at once, with a random descent and an undo record. PostgreSQL leaves that to
  `VACUUM`, which is not timed. Sorting the erasures would save at most the third of the time that descents take, and was
  not built.
- `EXCEPT` of a million rows was twice as slow, from cache misses in its hash table. At half the size it is faster.

## All cases

500,000 orders; the median and range of three alternating runs. The clients and both servers shared one 8-vCPU machine. Tusker
was fixed at 64 units, with six copies. PostgreSQL 18 had one copy, 1 GB of shared buffers, `work_mem` of 64 MB, and
neither parallel workers nor JIT. Small cases have 16 clients, and show the time of one statement for one client. Large ones
are rolled back, so they do not include the last flush.

| Case | PostgreSQL, ms | Tusker, ms | Tusker / PostgreSQL |
| --- | --- | --- | --- |
| small/point_read/simple | 0.2574 (0.223-0.3363) | 0.3457 (0.3283-0.3579) | 1.34 |
| small/point_read/extended | 0.2503 (0.2328-0.2921) | 0.3059 (0.2966-0.3512) | 1.22 |
| small/point_read/pipelined | 0.1087 (0.09606-0.1138) | 0.07469 (0.07031-0.07884) | 0.69 |
| small/unique_index/simple | 0.2003 (0.1993-0.2203) | 0.2106 (0.1947-0.2743) | 1.05 |
| small/unique_index/extended | 0.2389 (0.223-0.2572) | 0.2266 (0.2213-0.292) | 0.95 |
| small/unique_index/pipelined | 0.09182 (0.09038-0.09826) | 0.07757 (0.07285-0.0785) | 0.84 |
| small/secondary_index/simple | 0.2914 (0.2765-0.294) | 0.3315 (0.2868-0.3371) | 1.14 |
| small/secondary_index/extended | 0.3052 (0.2946-0.3263) | 0.3048 (0.304-0.3253) | 1.00 |
| small/secondary_index/pipelined | 0.1778 (0.1723-0.1887) | 0.1135 (0.1065-0.119) | 0.64 |
| small/range_100/simple | 0.4153 (0.3792-0.4285) | 0.4366 (0.396-0.464) | 1.05 |
| small/range_100/extended | 0.4028 (0.3915-0.4181) | 0.4317 (0.4171-0.5174) | 1.07 |
| small/range_100/pipelined | 0.3106 (0.2933-0.3247) | 0.1971 (0.1955-0.2049) | 0.63 |
| small/keyset_page/simple | 0.2676 (0.2379-0.2743) | 0.2954 (0.267-0.3262) | 1.10 |
| small/keyset_page/extended | 0.2944 (0.2678-0.3132) | 0.2763 (0.2271-0.3093) | 0.94 |
| small/keyset_page/pipelined | 0.127 (0.1263-0.1343) | 0.08767 (0.08225-0.08976) | 0.69 |
| small/row_comparison_page/simple | 0.2913 (0.2737-0.3283) | 0.293 (0.2277-0.3048) | 1.01 |
| small/row_comparison_page/extended | 0.3043 (0.2947-0.319) | 0.2421 (0.2279-0.2594) | 0.80 |
| small/row_comparison_page/pipelined | 0.1491 (0.1479-0.1634) | 0.0831 (0.0831-0.09025) | 0.56 |
| small/newest_of_customer/simple | 0.3032 (0.2814-0.316) | 0.2867 (0.265-0.3464) | 0.95 |
| small/newest_of_customer/extended | 0.3532 (0.3186-0.3613) | 0.2757 (0.2456-0.2774) | 0.78 |
| small/newest_of_customer/pipelined | 0.1864 (0.1824-0.1969) | 0.09609 (0.09443-0.1003) | 0.52 |
| small/two_indexed_filters/simple | 0.2841 (0.2657-0.2946) | 0.272 (0.2267-0.2784) | 0.96 |
| small/two_indexed_filters/extended | 0.3515 (0.3173-0.355) | 0.2783 (0.2352-0.2908) | 0.79 |
| small/two_indexed_filters/pipelined | 0.1738 (0.1737-0.2208) | 0.103 (0.09344-0.1059) | 0.59 |
| small/in_list/simple | 0.3179 (0.2932-0.3228) | 0.2783 (0.2388-0.2803) | 0.88 |
| small/in_list/extended | 0.36 (0.2959-0.3612) | 0.325 (0.2765-0.3714) | 0.90 |
| small/in_list/pipelined | 0.1881 (0.1825-0.1893) | 0.1058 (0.1025-0.1097) | 0.56 |
| small/or_of_indexes/simple | 0.3584 (0.3569-0.3738) | 0.2805 (0.2707-0.3133) | 0.78 |
| small/or_of_indexes/extended | 0.4168 (0.3623-0.451) | 0.2832 (0.2633-0.2857) | 0.68 |
| small/or_of_indexes/pipelined | 0.2273 (0.2227-0.2324) | 0.08554 (0.08184-0.09634) | 0.38 |
| small/join_4/simple | 0.8529 (0.8227-0.8532) | 0.2572 (0.2428-0.3014) | 0.30 |
| small/join_4/extended | 0.8878 (0.8304-0.9208) | 0.2361 (0.2114-0.2605) | 0.27 |
| small/join_4/pipelined | 0.364 (0.3469-0.3762) | 0.1111 (0.1091-0.1166) | 0.31 |
| small/join_aggregate/simple | 0.8362 (0.8187-1.054) | 0.4114 (0.4093-0.4417) | 0.49 |
| small/join_aggregate/extended | 0.8699 (0.8423-0.9167) | 0.3926 (0.3627-0.3959) | 0.45 |
| small/join_aggregate/pipelined | 0.5207 (0.4783-0.5402) | 0.1419 (0.1385-0.1527) | 0.27 |
| small/exists/simple | 0.3226 (0.3018-0.3314) | 0.2709 (0.2494-0.2805) | 0.84 |
| small/exists/extended | 0.3374 (0.3171-0.3691) | 0.2736 (0.2691-0.3405) | 0.81 |
| small/exists/pipelined | 0.1734 (0.1655-0.1746) | 0.09127 (0.08522-0.1141) | 0.53 |
| small/min_max/simple | 0.2347 (0.2333-0.2531) | 0.2413 (0.1799-0.2418) | 1.03 |
| small/min_max/extended | 0.2421 (0.2336-0.2673) | 0.2114 (0.2039-0.2772) | 0.87 |
| small/min_max/pipelined | 0.08193 (0.0779-0.08446) | 0.07377 (0.06904-0.07439) | 0.90 |
| small/window/simple | 0.406 (0.4059-0.4132) | 0.3663 (0.3536-0.4437) | 0.90 |
| small/window/extended | 0.4347 (0.4176-0.4375) | 0.3563 (0.3514-0.3842) | 0.82 |
| small/window/pipelined | 0.2406 (0.2258-0.243) | 0.1279 (0.1157-0.1327) | 0.53 |
| small/jsonb_fields/simple | 0.2196 (0.1842-0.2521) | 0.2345 (0.2223-0.2467) | 1.07 |
| small/jsonb_fields/extended | 0.2096 (0.2035-0.2402) | 0.2647 (0.2509-0.288) | 1.26 |
| small/jsonb_fields/pipelined | 0.0921 (0.09065-0.09417) | 0.08075 (0.07477-0.08852) | 0.88 |
| small/json_build/simple | 0.4711 (0.4405-0.487) | 0.4904 (0.4281-0.6428) | 1.04 |
| small/json_build/extended | 0.4161 (0.4024-0.4903) | 0.4204 (0.4045-0.4897) | 1.01 |
| small/json_build/pipelined | 0.2653 (0.2504-0.2978) | 0.1763 (0.1567-0.1784) | 0.66 |
| small/wide_row/simple | 0.2202 (0.189-0.2411) | 0.353 (0.3414-0.3739) | 1.60 |
| small/wide_row/extended | 0.2509 (0.2487-0.2976) | 0.3028 (0.2918-0.3119) | 1.21 |
| small/wide_row/pipelined | 0.1582 (0.151-0.1655) | 0.1933 (0.184-0.208) | 1.22 |
| small/formatting/simple | 0.2835 (0.2493-0.2959) | 0.3551 (0.263-0.3666) | 1.25 |
| small/formatting/extended | 0.284 (0.2745-0.2915) | 0.3105 (0.2853-0.3117) | 1.09 |
| small/formatting/pipelined | 0.09918 (0.09873-0.1111) | 0.07995 (0.06482-0.08584) | 0.81 |
| small/catalog/simple | 0.2011 (0.182-0.207) | 0.3142 (0.2592-0.3175) | 1.56 |
| small/catalog/extended | 0.2383 (0.2194-0.2776) | 0.3168 (0.2718-0.352) | 1.33 |
| small/catalog/pipelined | 0.06291 (0.06202-0.0687) | 0.1045 (0.07968-0.1243) | 1.66 |
| small/insert_foreign_key/simple | 1.028 (1.017-1.053) | 1.264 (1.159-1.31) | 1.23 |
| small/insert_foreign_key/extended | 1.046 (1.04-1.058) | 1.211 (1.08-1.294) | 1.16 |
| small/insert_foreign_key/pipelined | 0.2657 (0.2576-0.2747) | 0.1186 (0.1133-0.1264) | 0.45 |
| small/insert_10/simple | 1.378 (1.289-1.388) | 1.375 (1.375-1.38) | 1.00 |
| small/insert_10/extended | 1.345 (1.228-1.391) | 1.304 (1.303-1.384) | 0.97 |
| small/insert_10/pipelined | 0.8143 (0.8134-0.8235) | 0.3397 (0.3336-0.3451) | 0.42 |
| small/upsert/simple | 0.9833 (0.9065-1.023) | 1.371 (1.141-1.48) | 1.39 |
| small/upsert/extended | 0.8534 (0.841-0.8623) | 1.11 (0.9682-1.194) | 1.30 |
| small/upsert/pipelined | 0.127 (0.1202-0.13) | 0.1181 (0.1013-0.1237) | 0.93 |
| small/update/simple | 1.057 (1.008-1.066) | 1.196 (1.065-1.208) | 1.13 |
| small/update/extended | 1.125 (1.098-1.204) | 1.255 (1.166-1.353) | 1.12 |
| small/update/pipelined | 0.195 (0.1787-0.2005) | 0.1274 (0.1186-0.1295) | 0.65 |
| small/update_wide_row/simple | 1.014 (1.01-1.038) | 1.316 (1.31-1.36) | 1.30 |
| small/update_wide_row/extended | 1.01 (0.9851-1.113) | 1.323 (1.252-1.518) | 1.31 |
| small/update_wide_row/pipelined | 0.1513 (0.1425-0.1671) | 0.1446 (0.1334-0.1558) | 0.96 |
| large/count | 72.55 (72.46-82.22) | 35.01 (33.68-39.04) | 0.48 |
| large/sum_numeric | 120.6 (104.6-142.6) | 57.36 (54.59-57.83) | 0.48 |
| large/numeric_arithmetic | 295.9 (284.2-298) | 186.4 (186.1-225.3) | 0.63 |
| large/statistics | 125 (123-127.9) | 60.47 (56.98-63.73) | 0.48 |
| large/group_few | 159.4 (154-170) | 55.51 (47.7-60.67) | 0.35 |
| large/group_many | 624.4 (611.4-680.8) | 48.47 (43.17-71.31) | 0.08 |
| large/group_text | 472.6 (444.5-517.7) | 168.2 (153.7-192.8) | 0.36 |
| large/group_month | 212.3 (212.3-215.5) | 123.6 (115.3-123.8) | 0.58 |
| large/count_distinct | 1036 (960-1064) | 397 (382.3-408.5) | 0.38 |
| large/string_agg | 1078 (1039-1138) | 369.8 (366.7-420) | 0.34 |
| large/sort_numeric | 468.2 (467.8-507.8) | 234 (207.2-239.3) | 0.50 |
| large/sort_text | 288.4 (284.8-313.3) | 137.2 (125-138.7) | 0.48 |
| large/top_10 | 133.6 (132.3-134.2) | 78.94 (78.39-88.35) | 0.59 |
| large/deep_offset | 65.66 (61.04-70.63) | 49.59 (49.31-50.52) | 0.76 |
| large/distinct_on | 959.5 (930.2-971) | 157.7 (140.7-168.2) | 0.16 |
| large/window_rank | 1061 (1060-1129) | 381.8 (280.6-396.9) | 0.36 |
| large/window_frame | 579.9 (567.5-603.9) | 159.7 (143.9-166.1) | 0.28 |
| large/join_by_key | 743.9 (741.6-744.2) | 220.2 (215.8-242.9) | 0.30 |
| large/join_star | 2203 (1734-2254) | 713.5 (674.4-755) | 0.32 |
| large/join_rare_value | 8.906 (8.751-9.304) | 1.746 (1.542-1.936) | 0.20 |
| large/join_common_value | 285.6 (258.2-290.2) | 186.7 (182.7-212) | 0.65 |
| large/join_unindexed_filter | 5.764 (5.615-6.475) | 1.766 (1.347-1.799) | 0.31 |
| large/join_text | 548.4 (545.3-611.5) | 373.4 (313-410.7) | 0.68 |
| large/left_join | 19.59 (16.83-19.96) | 12.68 (10.71-13.57) | 0.65 |
| large/not_exists | 471.1 (447.2-483.5) | 188.6 (171.5-190.8) | 0.40 |
| large/not_in | 93.18 (75.04-104.1) | 74.83 (56.27-76.99) | 0.80 |
| large/correlated | 934.5 (579.4-938.9) | 544.2 (514.6-627.6) | 0.58 |
| large/lateral_top | 1018 (1012-1033) | 571.9 (566.2-628) | 0.56 |
| large/union | 737.9 (692.7-859.5) | 120.2 (120-125.2) | 0.16 |
| large/except | 554.5 (531.1-556) | 327.8 (297.1-337.1) | 0.59 |
| large/recursive | 188.2 (188.1-203.7) | 114.3 (110.7-117.2) | 0.61 |
| large/index_rare_value | 8.832 (8.362-9.488) | 1.654 (1.533-2.335) | 0.19 |
| large/index_common_value | 100.9 (99.15-110.2) | 49.31 (40.29-57.57) | 0.49 |
| large/index_range | 55.91 (54.33-56.03) | 36.99 (34.54-37.82) | 0.66 |
| large/time_range | 29.07 (29.04-30.5) | 34.47 (33.82-35.46) | 1.19 |
| large/like | 149.2 (149.1-153) | 65.64 (64.55-72.11) | 0.44 |
| large/ilike | 272.9 (260.7-280.8) | 174.6 (174.1-182.3) | 0.64 |
| large/regex | 721.1 (702.4-787.5) | 136.3 (130.2-139.5) | 0.19 |
| large/regexp_replace | 258 (191.4-260.7) | 136.1 (86.32-136.3) | 0.53 |
| large/strings | 398.7 (350.7-407.6) | 206.8 (175.2-206.9) | 0.52 |
| large/casts | 339.4 (294.6-357.5) | 375.2 (362.2-382.6) | 1.11 |
| large/to_char | 432.8 (431.6-438.5) | 414.1 (374.5-419.6) | 0.96 |
| large/time_zone | 327.2 (259-353.1) | 130.1 (107.6-133.4) | 0.40 |
| large/md5 | 587.4 (551.1-601.7) | 475.5 (469.3-495.8) | 0.81 |
| large/in_list_10000 | 46.57 (40.74-47.7) | 13.63 (11.96-15.36) | 0.29 |
| large/in_list_filter | 130.1 (125.4-137.7) | 74.49 (72.68-74.6) | 0.57 |
| large/jsonb_filter | 29.13 (25.98-29.47) | 17.74 (16.68-17.91) | 0.61 |
| large/jsonb_contains | 22.81 (21.5-25.21) | 14.25 (14.11-14.51) | 0.63 |
| large/jsonb_round_trip | 197.5 (195.4-203.2) | 203.5 (142.5-205.7) | 1.03 |
| large/jsonb_set | 146.2 (136.3-146.4) | 75.34 (74.15-76.11) | 0.52 |
| large/jsonb_agg | 624.2 (615.7-655.8) | 554.7 (349.9-582.8) | 0.89 |
| large/jsonb_each | 159.7 (148.7-163.2) | 21.48 (13.73-23.26) | 0.13 |
| large/arrays | 33.59 (28.84-34.27) | 19.03 (18.76-19.33) | 0.57 |
| large/wide_rows | 91.06 (89.75-96.4) | 13.89 (13.43-14.01) | 0.15 |
| large/wide_rows_narrow_read | 2.293 (2.243-2.35) | 1.599 (1.379-1.664) | 0.70 |
| large/join_union_all | 16.36 (16.01-20) | 0.9999 (0.7862-1.427) | 0.06 |
| large/join_grouped_subquery | 358.1 (316.1-402.3) | 0.8815 (0.8453-1.256) | 0.00 |
| large/join_with_or | 246.1 (230.4-247.6) | 21.37 (19.42-22.7) | 0.09 |
| large/join_by_range | 192.9 (138.6-194.9) | 45.7 (42.35-57.25) | 0.24 |
| large/join_12 | 2.647 (2.492-2.814) | 0.648 (0.5688-1.402) | 0.24 |
| large/join_ordered_limit | 12.2 (11.85-12.35) | 2.365 (2.353-3.238) | 0.19 |
| large/ordered_limit_rare_value | 2.123 (2.077-2.422) | 0.5066 (0.4492-0.9083) | 0.24 |
| large/ordered_limit_common_value | 2.59 (2.059-2.846) | 0.559 (0.4755-0.8039) | 0.22 |
| large/full_join | 14.53 (14.26-14.92) | 11.19 (10.23-12.78) | 0.77 |
| large/in_subquery_or | 132.9 (130.7-138.8) | 75.61 (74.75-79.89) | 0.57 |
| large/tuple_in_list | 41.53 (37.91-42.38) | 9.65 (7.855-9.981) | 0.23 |
| large/catalog_join | 9.206 (8.129-9.893) | 1.378 (1.276-1.604) | 0.15 |
| large/update_one_row_10000_times | 1920 (1808-1950) | 99.52 (93.49-99.61) | 0.05 |
| large/savepoints | 101.9 (95.37-113.8) | 81.4 (76.14-89.2) | 0.80 |
| large/copy_to | 679 (653.9-711.6) | 521.3 (488-553.9) | 0.77 |
| large/copy_to_csv | 201.9 (188.2-202.5) | 163.4 (146.6-163.5) | 0.81 |
| large/insert_values | 60.48 (59.96-63.16) | 23.92 (21.98-26.15) | 0.40 |
| large/insert_select | 4368 (3590-4588) | 847.7 (774.4-875.8) | 0.19 |
| large/insert_foreign_keys | 2465 (2405-2566) | 623.4 (574-641) | 0.25 |
| large/upsert | 453.4 (446-463.1) | 78.39 (73.88-83.73) | 0.17 |
| large/create_table_as | 563.8 (424.4-602.2) | 308.8 (282.9-359.5) | 0.55 |
| large/update_all | 7406 (6179-8757) | 1120 (1090-1167) | 0.15 |
| large/update_indexed | 1766 (1594-1809) | 627.5 (442.2-697.7) | 0.36 |
| large/update_from | 1735 (1698-1834) | 365.9 (336.5-376.9) | 0.21 |
| large/update_jsonb | 799.7 (647.3-1001) | 213.5 (208.4-224.4) | 0.27 |
| large/update_wide_rows | 760.7 (633-891.9) | 20.49 (20.12-23.31) | 0.03 |
| large/delete_range | 366.3 (272.6-390.8) | 1917 (1832-2006) | 5.23 |
| large/delete_cascade | 540.3 (520.2-601.7) | 843.2 (822.8-942.5) | 1.56 |
| large/select_for_update | 145.8 (128.9-155.9) | 173.1 (155.4-181.4) | 1.19 |
| large/create_index_integer | 1050 (933.8-1124) | 431.3 (376.4-477.4) | 0.41 |
| large/create_index_text | 545.8 (523.1-722.3) | 238.9 (178.3-252.8) | 0.44 |
| large/create_unique_index | 368.6 (361.8-370.2) | 223.1 (215-235) | 0.61 |
| large/add_primary_key | 271.3 (259-303) | 226.8 (217.4-251.4) | 0.84 |
| large/add_random_primary_key | 484.6 (429.8-562.7) | 390.1 (387-441.4) | 0.80 |
| large/add_foreign_key | 160.6 (155.1-172.8) | 127.4 (120.8-137.3) | 0.79 |
| large/add_check | 90.03 (83.09-91.31) | 88.52 (82.75-94.64) | 0.98 |
| large/change_type | 2336 (2288-2449) | 860.2 (646.3-878.3) | 0.37 |
| large/create_100_tables | 124.5 (124.1-166.6) | 10.64 (9.642-12.28) | 0.09 |
