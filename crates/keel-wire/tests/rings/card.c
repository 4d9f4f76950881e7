// Preloaded, this gives DPDK's devices what only real cards have: RSS, flow rules, checksums and pause frames. It does
// none of that work, but notes in the file $KEEL_CARD_NOTES how it was set up. Frames are called good if their
// UDP source port is odd, and said to hold a tunnel if that is 4789. With port 2 they are chained. A frame that ends in 0xff finds no
// room to be sent, and is moved behind the others, as a bond does with those of a member that is full.
// $KEEL_CARD_DRIVER names a profile, which adds the refusals and the limits that DPDK 22.11's source shows for that driver.
#define _GNU_SOURCE
#define ALLOW_EXPERIMENTAL_API
#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>

#include <rte_ethdev.h>
#include <rte_flow.h>

#define REAL(function) ((typeof(&function))dlsym(dlopen("librte_ethdev.so", RTLD_NOW), #function))
#define NOTE(...) dprintf(open(getenv("KEEL_CARD_NOTES"), O_WRONLY | O_APPEND), __VA_ARGS__)

static const struct profile {
    const char *driver;
    // The buffers that its vector path gives the card in one call, however many frames it returns.
    unsigned refill;
    bool refuses_tag_with_ip, refuses_tag_with_type, refuses_ipv6, refuses_queue_0, refuses_rules, keeps_pauses;
    // Its RSS table has no size until it is configured.
    bool sizes_table_late;
    // It has so many queues in place of four, and RSS reaches so many.
    uint16_t queues, hashed_queues;
    // It makes rules for RSS from samples of frames.
    bool takes_samples;
} profiles[] = {
    {.driver = "net_card"},
    {.driver = "mlx5_pci", .keeps_pauses = true},
    {.driver = "net_ice", .refill = 64, .refuses_tag_with_ip = true, .refuses_tag_with_type = true, .takes_samples = true},
    {.driver = "net_iavf", .refill = 32, .refuses_tag_with_ip = true, .refuses_tag_with_type = true},
    {.driver = "net_i40e", .refill = 32},
    {.driver = "net_ixgbe", .refill = 32, .refuses_tag_with_ip = true, .refuses_ipv6 = true, .queues = 32, .hashed_queues = 16},
    {.driver = "net_bnxt", .refuses_tag_with_ip = true, .refuses_queue_0 = true, .keeps_pauses = true, .sizes_table_late = true},
    {.driver = "net_ena", .refuses_rules = true},
};

static const struct profile *profile(void) {
    const struct profile *found = profiles;
    while (strcmp(found->driver, getenv("KEEL_CARD_DRIVER")) != 0) found++;
    return found;
}

int rte_eth_dev_info_get(uint16_t port, struct rte_eth_dev_info *info) {
    int outcome = REAL(rte_eth_dev_info_get)(port, info);
    if (strcmp(info->driver_name, "net_bonding") == 0) return outcome;
    info->max_rx_queues = profile()->queues ?: 4;
    info->hash_key_size = 40;
    info->max_mtu = 4000;
    info->max_rx_pktlen = 9000;
    info->driver_name = profile()->driver;
    info->reta_size = profile()->sizes_table_late && !info->nb_rx_queues ? 0 : 128;
    info->flow_type_rss_offloads = RTE_ETH_RSS_IPV4 | RTE_ETH_RSS_NONFRAG_IPV4_TCP | RTE_ETH_RSS_L2_PAYLOAD;
    info->rx_offload_capa = RTE_ETH_RX_OFFLOAD_CHECKSUM | RTE_ETH_RX_OFFLOAD_TCP_LRO | RTE_ETH_RX_OFFLOAD_SCATTER;
    return outcome;
}

static uint16_t judge(uint16_t port, __rte_unused uint16_t queue, struct rte_mbuf **mbufs, uint16_t count,
                      __rte_unused uint16_t most, __rte_unused void *argument) {
    if (profile()->refill && count > profile()->refill) NOTE("%u: the ring shrinks\n", port);
    for (unsigned at = 0; at < count; at++) {
        unsigned source = ntohs(*rte_pktmbuf_mtod_offset(mbufs[at], uint16_t *, 34));
        mbufs[at]->ol_flags = source % 2 ? RTE_MBUF_F_RX_L4_CKSUM_GOOD : RTE_MBUF_F_RX_L4_CKSUM_NONE;
        if (source == 2) mbufs[at]->nb_segs = 2;
        mbufs[at]->packet_type = RTE_PTYPE_L4_UDP | (source == 4789 ? RTE_PTYPE_TUNNEL_VXLAN : 0);
    }
    return count;
}

int rte_eth_rx_queue_setup(uint16_t port, uint16_t queue, uint16_t slots, unsigned node, const struct rte_eth_rxconf *conf,
                           struct rte_mempool *mempool) {
    if (!conf || !conf->rx_drop_en) NOTE("%u: a full queue blocks the others\n", port);
    int outcome = REAL(rte_eth_rx_queue_setup)(port, queue, slots, node, conf, mempool);
    rte_eth_add_rx_callback(port, queue, judge, NULL);
    return outcome;
}

static uint16_t hold_back(__rte_unused uint16_t port, __rte_unused uint16_t queue, struct rte_mbuf **mbufs, uint16_t count,
                          __rte_unused void *argument) {
    uint16_t kept = 0;
    for (unsigned at = 0; at < count; at++) {
        struct rte_mbuf *mbuf = mbufs[at];
        if (*rte_pktmbuf_mtod_offset(mbuf, uint8_t *, mbuf->data_len - 1) == 0xff) continue;
        mbufs[at] = mbufs[kept];
        mbufs[kept++] = mbuf;
    }
    return kept;
}

int rte_eth_tx_queue_setup(uint16_t port, uint16_t queue, uint16_t slots, unsigned node, const struct rte_eth_txconf *conf) {
    int outcome = REAL(rte_eth_tx_queue_setup)(port, queue, slots, node, conf);
    rte_eth_add_tx_callback(port, queue, hold_back, NULL);
    return outcome;
}

int rte_eth_dev_rss_reta_update(uint16_t port, struct rte_eth_rss_reta_entry64 *table, uint16_t entries) {
    unsigned shares[32] = {0}, reach = profile()->hashed_queues ?: RTE_DIM(shares);
    for (unsigned at = 0; at < entries; at++) shares[table[at / 64].reta[at % 64] % reach] += table[at / 64].mask >> at % 64 & 1;
    struct rte_eth_conf conf;
    if (rte_eth_dev_conf_get(port, &conf) < 0) return -ENODEV;
    if (conf.rxmode.mq_mode != RTE_ETH_MQ_RX_RSS || !(conf.rx_adv_conf.rss_conf.rss_hf & RTE_ETH_RSS_IPV4)) return -ENOTSUP;
    NOTE("%u: RSS shares %u %u %u, offloads %#lx\n", port, shares[0], shares[1], shares[2], conf.rxmode.offloads);
    return 0;
}

int rte_eth_dev_rss_hash_update(uint16_t port, struct rte_eth_rss_conf *hash) {
    NOTE("%u: key %.*s for %#lx\n", port, hash->rss_key_len, hash->rss_key, hash->rss_hf);
    return 0;
}

int rte_eth_dev_flow_ctrl_get(__rte_unused uint16_t port, struct rte_eth_fc_conf *conf) {
    *conf = (struct rte_eth_fc_conf){.mode = RTE_ETH_FC_FULL};
    return 0;
}

int rte_eth_dev_flow_ctrl_set(uint16_t port, struct rte_eth_fc_conf *conf) {
    if (profile()->keeps_pauses) return -ENOTSUP;
    NOTE("%u: pauses %s\n", port, conf->mode == RTE_ETH_FC_NONE ? "off" : "on");
    return 0;
}

#define MATCHED(kind, field) \
    (((const struct rte_flow_item_##kind *)item->spec)->hdr.field & ((const struct rte_flow_item_##kind *)item->mask)->hdr.field)

static bool is_refused(const struct rte_flow_item *item, uint16_t queue) {
    bool has_tag = false, has_type = false, has_ip = false, has_ipv6 = false;
    for (; item->type != RTE_FLOW_ITEM_TYPE_END; item++) {
        has_tag |= item->type == RTE_FLOW_ITEM_TYPE_VLAN;
        has_type |= item->type == RTE_FLOW_ITEM_TYPE_VLAN && MATCHED(vlan, eth_proto);
        has_ipv6 |= item->type == RTE_FLOW_ITEM_TYPE_IPV6;
        has_ip |= has_ipv6 || item->type == RTE_FLOW_ITEM_TYPE_IPV4;
    }
    const struct profile *card = profile();
    return card->refuses_rules || (card->refuses_queue_0 && queue == 0) || (card->refuses_ipv6 && has_ipv6) ||
           (card->refuses_tag_with_ip && has_tag && has_ip) || (card->refuses_tag_with_type && has_type);
}

// As `ice_hash_parse_raw_pattern` and `ice_hash_parse_action` read it.
static struct rte_flow *take_sample(uint16_t port, const struct rte_flow_item *item, const struct rte_flow_action_rss *rss) {
    const struct rte_flow_item_raw *sample = item->spec, *hashed = item->mask;
    if (!profile()->takes_samples || rss->level || rss->key_len || rss->queue) return NULL;
    const char *frame = (const char *)sample->pattern, *mask = (const char *)hashed->pattern;
    if (strlen(frame) != sample->length || strlen(mask) != sample->length || sample->length > UINT8_MAX) return NULL;
    NOTE("%u: sample %s %s\n", port, frame, mask);
    return malloc(1);
}

struct rte_flow *rte_flow_create(uint16_t port, const struct rte_flow_attr *attr, const struct rte_flow_item item[],
                                 const struct rte_flow_action actions[], struct rte_flow_error *error) {
    if (item->type == RTE_FLOW_ITEM_TYPE_RAW && actions->type == RTE_FLOW_ACTION_TYPE_RSS) return take_sample(port, item, actions->conf);
    if (!attr->ingress || actions[0].type != RTE_FLOW_ACTION_TYPE_QUEUE || actions[1].type != RTE_FLOW_ACTION_TYPE_END)
        return NULL;
    uint16_t queue = ((const struct rte_flow_action_queue *)actions->conf)->index;
    if (is_refused(item, queue)) {
        error->message = "the pattern is not supported";
        return NULL;
    }
    NOTE("%u:", port);
    for (; item->type != RTE_FLOW_ITEM_TYPE_END; item++) {
        if (item->type == RTE_FLOW_ITEM_TYPE_UDP && !item->spec) NOTE(" UDP");
        if (item->type == RTE_FLOW_ITEM_TYPE_TCP) NOTE(" TCP");
        if (!item->spec) continue;
        if (item->type == RTE_FLOW_ITEM_TYPE_ETH) NOTE(" type %#x", ntohs(MATCHED(eth, ether_type)));
        if (item->type == RTE_FLOW_ITEM_TYPE_VLAN) NOTE(" VLAN %u", ntohs(MATCHED(vlan, vlan_tci)));
        if (item->type == RTE_FLOW_ITEM_TYPE_VLAN && MATCHED(vlan, eth_proto)) NOTE(" type %#x", ntohs(MATCHED(vlan, eth_proto)));
        if (item->type == RTE_FLOW_ITEM_TYPE_IPV4) NOTE(" %s", inet_ntoa((struct in_addr){MATCHED(ipv4, dst_addr)}));
        if (item->type == RTE_FLOW_ITEM_TYPE_IPV6) {
            uint8_t address[16];
            const struct rte_flow_item_ipv6 *spec = item->spec, *mask = item->mask;
            for (unsigned at = 0; at < 16; at++)
                address[at] = ((const uint8_t *)&spec->hdr.dst_addr)[at] & ((const uint8_t *)&mask->hdr.dst_addr)[at];
            NOTE(" %s", inet_ntop(AF_INET6, address, (char[64]){0}, 64));
        }
        if (item->type == RTE_FLOW_ITEM_TYPE_UDP) NOTE(" port %u", ntohs(MATCHED(udp, dst_port)));
    }
    NOTE(" to queue %u\n", queue);
    return malloc(1);
}
