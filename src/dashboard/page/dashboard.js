'use strict';

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;
const MAX_DETAILED_SHARD_COUNT = 12;
const MAX_PROBLEM_COUNT = 6;
const PORT_WARNING_FRACTION = 0.8;

// The highest session count seen during each shard's current drain, by shard id.
const drainStartCounts = new Map();
let previousSample = null;

// Strings among `children` become text nodes, so no value is ever parsed as markup.
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement('p', 'secondary', emptyText);
  const createRow = (tag, cells) =>
    createElement('tr', '', ...cells.map((cell) => createElement(tag, '', cell)));
  return createElement(
      'table', '', createRow('th', headings), ...rows.map((row) => createRow('td', row)));
}

// Leaves unchanged content alone, which preserves a text selection or an open tooltip.
function setChildren(id, children) {
  const parent = document.getElementById(id);
  if (parent.children.length !== children.length) {
    parent.replaceChildren(...children);
    return;
  }
  children.forEach((child, index) => {
    if (!child.isEqualNode(parent.children[index])) parent.children[index].replaceWith(child);
  });
}

const sumValues = (values) => values.reduce((total, value) => total + value, 0);
const countSessions = (slices) => sumValues(slices.map((slice) => slice.session_count));
const formatCount = (count) => Math.round(count).toLocaleString('en-US');
const formatPercent = (fraction) => `${(100 * fraction).toFixed(1)}%`;

function formatRefusals(refused) {
  return Object.entries(refused).filter(([, count]) => count > 0)
      .map(([reason, count]) => `${formatCount(count)} ${reason}`).join(', ');
}

function getPortUtilization({ports}) {
  return ports ? 1 - (ports.free - ports.restricted) / ports.total : 0;
}

function createBar(fraction, className) {
  const fill = createElement('div', '');
  fill.style.width = formatPercent(fraction);
  return createElement('div', `bar ${className}`, fill);
}

function createPortBar(slice) {
  const fraction = getPortUtilization(slice);
  const level = fraction >= PORT_WARNING_FRACTION ? 'warning' : 'ok';
  const bar = createBar(fraction, slice.problem ? 'error' : level);
  bar.title = `${slice.prefix}: ${formatPercent(fraction)} of ports in use`;
  return bar;
}

function createSliceTable(slices) {
  const rows = slices.map((slice) => [
    slice.prefix,
    createElement('span', slice.owner === slice.native_shard ? '' : 'warning', slice.owner),
    createElement('span', slice.protected ? '' : 'error', slice.buddy ?? 'none'),
    formatCount(slice.session_count),
    createElement('div', 'bars', createPortBar(slice),
        createElement('span', '', formatPercent(getPortUtilization(slice)))),
  ]);
  return createTable(['Slice', 'Owner', 'Buddy', 'Sessions', 'Port use'], rows, 'No slices.');
}

function createSliceSummary(shard, slices) {
  const listShards = (role) => [...new Set(slices.map((slice) => slice[role] ?? 'none'))].join(', ');
  const owners = listShards('owner');
  return createElement('div', '',
      owners === shard.id ? '' : createElement('p', 'warning', `served by ${owners}`),
      createElement('p', '', `buddy ${listShards('buddy')}`),
      createElement('div', 'bars', ...slices.map(createPortBar)));
}

function createDrainProgress(shard, slices) {
  if (shard.state !== 'draining') {
    drainStartCounts.delete(shard.id);
    return '';
  }
  const remainingCount = countSessions(slices);
  const startCount = Math.max(drainStartCounts.get(shard.id) ?? 1, remainingCount);
  drainStartCounts.set(shard.id, startCount);
  return createElement('p', 'bars info', createBar(1 - remainingCount / startCount, 'info'),
      `${formatCount(remainingCount)} sessions left`);
}

function createShardCard(shard, slices, isCompact) {
  const details = [shard.prefix, `${formatCount(shard.session_count)} sessions`,
    shard.failure_domain && `domain ${shard.failure_domain}`, shard.evacuating && 'evacuating'];
  const refusals = formatRefusals(shard.refused);
  const card = createElement('article', 'panel',
      createElement('header', '', createElement('h3', '', shard.id),
          createElement('span', `badge ${shard.state}`, shard.state)),
      createElement('p', 'secondary', details.filter(Boolean).join(' · ')),
      isCompact ? createSliceSummary(shard, slices) : createSliceTable(slices),
      createDrainProgress(shard, slices),
      refusals && createElement('p', 'warning', `refused: ${refusals}`));
  card.id = shard.id;
  return card;
}

// The increase per second of the shards' `counterNames` since the previous sample.
function formatRate(overview, counterNames) {
  const elapsedSeconds = overview.sample_time_s - previousSample?.sample_time_s;
  if (!(elapsedSeconds > 0)) return '–';
  const getCount = (shard) => sumValues(counterNames.map((name) => shard.counters[name] ?? 0));
  const increases = overview.shards.map((shard) => {
    const previous = previousSample.shards.find(({id}) => id === shard.id);
    const isSameProcess = shard.counters && previous?.incarnation === shard.incarnation;
    return isSameProcess ? getCount(shard) - getCount(previous) : 0;
  });
  return formatCount(sumValues(increases) / elapsedSeconds);
}

function renderTotals(overview) {
  const {slices, shards, routers} = overview;
  const formatShare = (items, predicate) => `${items.filter(predicate).length} / ${items.length}`;
  const isUp = (node) => node.state !== 'down';
  const totals = {
    'Sessions': formatCount(countSessions(slices)),
    'New flows/s': formatRate(overview, ['session_created']),
    'Packets/s': formatRate(overview, ['inbound_translated', 'outbound_translated']),
    'Fullest slice': formatPercent(Math.max(0, ...slices.map(getPortUtilization))),
    'Slices protected': formatShare(slices, (slice) => slice.protected),
    'Shards up': formatShare(shards, isUp),
    'Routers up': formatShare(routers, isUp),
    'Map version': overview.map_version,
  };
  setChildren('totals', Object.entries(totals).map(([name, value]) => createElement(
      'div', 'panel', createElement('dt', 'secondary', name), createElement('dd', '', value))));
}

function listProblems(overview) {
  return [
    ...(overview.etcd_error ? [overview.etcd_error] : []),
    ...overview.routers.filter((router) => router.error).map(({id}) => `${id} does not answer`),
    ...overview.slices.filter((slice) => slice.problem)
        .map((slice) => `Slice ${slice.prefix}: ${slice.problem}`),
  ];
}

function renderHealth(state, problems) {
  const badge = document.getElementById('health');
  badge.className = `badge ${state === 'healthy' ? 'ok' : 'error'}`;
  if (badge.textContent !== state) badge.textContent = state;
  document.title = `shardnat: ${state}`;
  document.querySelector('main').classList.toggle('stale', state === 'disconnected');
  const lines = problems.slice(0, MAX_PROBLEM_COUNT);
  if (problems.length > lines.length) lines.push(`and ${problems.length - lines.length} more`);
  setChildren('problems', lines.map((line) => createElement('li', '', line)));
}

function renderOverview(overview) {
  renderHealth(overview.healthy ? 'healthy' : 'unhealthy', listProblems(overview));
  renderTotals(overview);

  const isCompact = overview.shards.length > MAX_DETAILED_SHARD_COUNT;
  document.getElementById('shards').classList.toggle('compact', isCompact);
  setChildren('shards', overview.shards.map((shard) => createShardCard(
      shard, overview.slices.filter((slice) => slice.native_shard === shard.id), isCompact)));

  const tenantRows = overview.tenants.map((tenant) => [
    tenant.id, formatCount(tenant.session_count),
    tenant.session_cap === null ? 'none' : formatCount(tenant.session_cap),
    formatRefusals(tenant.refused) || '0']);
  setChildren('tenants', [createTable(['Tenant', 'Sessions', 'Cap', 'Refused'], tenantRows,
      overview.etcd_error ? 'Unknown while etcd does not answer.' : 'No tenant has a session.')]);

  const eventRows = overview.owner_changes.map((event) => [
    `${event.time.slice(5, 10)} ${event.time.slice(11, 19)}`, event.node,
    createElement('span', event.severity, event.name), event.message]);
  setChildren('owner-changes', [createTable(['Time (UTC)', 'Shard', 'Event', 'Details'], eventRows,
      'No running shard has reported one.')]);

  document.getElementById('update-time').textContent =
      `updated ${new Date().toISOString().slice(11, 19)} UTC`;
  previousSample = overview;
}

async function refreshPage() {
  try {
    const response = await fetch('overview', {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    renderOverview(await response.json());
  } catch (error) {
    renderHealth('disconnected', [`The page could not be updated: ${error.message}`]);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
